# A statement loses its snapshot between two views

**Found by** an independent model tester of SQL. It is still open.

**Symptom.** With a retention of 200 ms and scans of 2 to 15 s, 20 of 20 statements over two views got 72000, also in a transaction. No answer was wrong. It did
not show with 5 s or the default 60 s, which no first read outlasted.

**Cause.** `EngineExecution.readViews` reports the snapshot only after the first view is read, and then reads the next at that snapshot. `POST /v1/sql` holds no
snapshot at all. By reading, `Export` has the same gap between the partitions of one view.

**No fix was attempted,** for lack of time. `CoordinatedRead` would have to report its snapshot when it selects it, and `SqlEndpoint` needs a `SnapshotPin` with a timer.

**Test.** `SqlSessionTest.aStatementKeepsItsSnapshotBetweenItsViews` is an expected failure, in 8 of 8 runs.
