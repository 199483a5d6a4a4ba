# A rebuild failed with MissingExtentException

**Found by** a model's fault runs, which logged it once ([promise-check.md](promise-check.md)). That run was not repeated; this is the one path to it that a reading of the rebuild found.

**Cause.** A rebuild maps its shards without fetching their segments, because it normally writes only its changes. If the parent checkpoint has been deleted meanwhile, it writes all cells instead, and read the holes.
The step was lost and repeated; no result was wrong.

**Fix.** A write of all cells first fetches the shard's segments.

**Test.** `ShardCheckpointsTest.mappedShardThatLostItsCheckpointFetchesItsSegmentsToWriteAnother`.
