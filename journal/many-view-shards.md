# Many views on many shards exhausted the heap

**Found by** an independent stress tester.

**Symptom.** With 1,024 shards and 512 MiB, a schema change of 400 views was acknowledged, and the node then ran out of memory at every start, without any row.

**Cause.** Each shard had two tables for each view, of some kilobytes even when empty.

**Fix.** All shards share one immutable empty table for each view until its first change.

**Test.** `ShardTest.tablesWithoutRowsTakeNoHeap`. A shard without tables of its own must still refuse a snapshot that it lacks: `ShardCheckpointsTest.emptyShardWritesNoCheckpointOfASnapshotBeforeItsRestore`.
