# verify printed MISMATCH for current rows whose replacement had failed

**Found by** an independent tester.

**Symptom.** `DROP COLUMN` while a merge disk was short failed the replacement of the table's current rows. `verify` then printed `MISMATCH` and exited with 1, although no value differed.

**Cause.** `ViewSelection` counted every lasting defect of a view as a difference. That is right for a view with another's plan or an obsolete parent, which has answered wrongly, but these rows only refuse reads of the dropped column.

**Fix.** They are `not compared`, with the remedy, and the result is `INCOMPLETE`.

**Test.** `VerifyStoredViewTest.currentRowsWhoseReplacementFailedMakeTheResultIncomplete`.

**Cost.** None.
