# ROLLBACK TO cleared a tag that the transaction still read

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** After `ROLLBACK TO`, `snaproll.tag` was empty, and reads stayed at the tag's snapshot.

**Cause.** The savepoint's settings were restored without the check that `SET` has.

**Fix.** A `ROLLBACK TO` that would select another snapshot after the first `SELECT` gets 25001, as such a `SET` does.

**Tests.** `SqlTransactionTest.rollbackToCannotSelectAnotherSnapshotAfterASelect`.
