# The check of a filtering `CASE` refused correct sums

**Found by** an independent model tester of SQL.

**Symptom.** 42803 for a rate joined by a `WHEN`, a rate before a factor of 0 or 1, and a unit selected by a boolean column, a constant column, `IS TRUE` or all operands of an `OR`.

**Cause.** The check read only the literal conjuncts of a test, and evaluated a result without the test's equalities.

**Fix.** It recognizes these forms. A unit that only the combination of `IN` and `<>` leaves is still refused: the check knows equalities, but no sets of values.

**Test.** `SqlUnitsTest.addsAmountsOfOneUnit`, and the expected failure `convertsTheOneUnitThatAFilterAndACaseLeave`.
