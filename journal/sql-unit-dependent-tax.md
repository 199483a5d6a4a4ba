# An amount minus its own tax was refused

**Found by** an independent model tester of SQL.

**Symptom.** `SUM(x - CASE WHEN c = 'EUR' THEN x * 0.19 ELSE 0 END)` got 42803, even with `GROUP BY c`. Release 2 answered it.

**Cause.** Each factor that depends on the unit counted as a conversion, after which the row's unit was unknown.

**Fix.** A refused addition, and then a refused statement, is checked again with every amount in its row's unit. A refusal takes four passes instead of two.

**Test.** `SqlUnitsTest.addsAmountsOfOneUnit`.
