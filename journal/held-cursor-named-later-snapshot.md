# A FETCH from a held cursor named a later snapshot

An independent tester declared a `WITH HOLD` cursor, committed an event, ran another `SELECT`, and fetched. The rows were those of the `DECLARE`, but `snaproll.snapshot_id` named the other `SELECT`'s snapshot.

**Cause.** Only a `SELECT` or a commit set that parameter status.

**Fix.** A `FETCH` or `MOVE` sets it to the cursor's snapshot. The session's minimum snapshot is a separate value, and stays.

**Test.** `HeldCursorSnapshotTest`.

**Cost.** None.
