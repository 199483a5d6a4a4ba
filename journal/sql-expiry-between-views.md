# A statement lost its snapshot between two views

**Found by** an independent model tester of SQL.

**Symptom.** With a retention of 200 ms and scans of 2 to 15 s, 20 of 20 statements over two views got 72000, also in a transaction. No answer was wrong. It did
not show with 5 s or the default 60 s, which no first read outlasted. A test then showed the same for the partitions of a CSV export.

**Cause.** `EngineExecution.readViews` reported the snapshot only after the first view was read. `POST /v1/sql` and exports held no snapshot at all.

**Fix.** `CoordinatedRead` reports the snapshot of each attempt before it starts. A session holds it from then on, and moves its pin if a repeated first read selects another.
`RequestPin` does the same for `POST /v1/sql` and `format=csv`, unless the request names a snapshot that a tag or the caller's own pin holds.

**Cost.** A request that runs for half of the retention uses one of its caller's pins.

**Limit.** A snapshot that expires between its selection and the commit of its pin is still refused.

**Tests.** The three tests of `LongReadTest` fail without the fix. They replace `SqlSessionTest.aStatementKeepsItsSnapshotBetweenItsViews`, whose retention of 4 ms met
that limit: after the fix it failed in one of three runs.
