# A cursor continued after a failed FETCH, without one shard's rows

An independent tester's `FETCH` from a large view failed by a division by zero. After `ROLLBACK TO`, further ones returned the following shards, with 20,141 rows missing in between.

**Cause.** The failure released the result's memory, but did not end it, and the parts that had been read ahead took the failed one's position.

**Fix.** `Session.readRows`, which serves cursors and portals, marks the result as failed, and refuses every later read with `55000`.

**Test.** `FailedCursorTest`.

**Cost.** The rows before the failure cannot be fetched again either.
