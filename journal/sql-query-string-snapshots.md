# One query string read two snapshots

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** Two totals around `SET snaproll.max_staleness_ms` were 100 and 5,100.

**Cause.** That `SET` released the snapshot of the implicit transaction.

**Fix.** Only a setting that selects another snapshot releases it.

**Tests.** `SqlTransactionTest.onlyASettingThatSelectsASnapshotChangesThatOfAPipeline`.
