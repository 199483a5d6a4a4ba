# A simple `CASE` summed several units

**Found by** an independent model tester of SQL.

**Symptom.** `SUM(CASE k WHEN 1 THEN x WHEN 2 THEN x END)` passed the unit check, as did parameters in such a `CASE`, and a factor of `1.0` or `0.0`.

**Cause.** The constants of a simple `CASE` were not evaluated, and only integers counted as 0 and 1.

**Fix.** Its tests are evaluated with the operand inlined, and a `numeric` counts too. A factor of 0 or 1 that is a subquery's column still passes for a rate: its tests belong to another query level, and a refusal without them would include the columns that select one unit.

**Test.** `SqlUnitsTest.refusesAmountsThatMayHaveDifferentUnits`, and the expected failure `refusesSeveralUnitsThatAnIndicatorColumnSelects`.
