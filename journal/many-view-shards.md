# Many views on many shards exhausted the heap

**Found by** an independent model tester of limits.

**Symptom.** With 1,024 shards and 512 MiB, a schema change of 400 views was acknowledged, and the node then ran out of memory at every start, without any row.

**Cause.** Each shard had two tables for each view, of some kilobytes even when empty.

**Fix.** All shards share one immutable empty table for each view until its first change. With a row in every shard, the same views still ended the node, because even an evicted
table keeps its objects. So `init` and schema changes now refuse more than 65,536 shards of views: 1,024 views by default, and 64 with 1,024 shards. A node of 512 MiB served the latter with four rows for each shard.

**Older lakes** may be above the limit. The account now counts a table's objects, and an eviction or a restore keeps none for a table of under 1,024 cells that has not changed since its segments: each read opens it.
A segment keeps its footer packed, in about 25 bytes a table. A lake that release 2 created with 400 views on 1,024 shards then took 9,700 rows, of as many owners, with 512 MiB, and restarted.
That took 15 minutes on an overloaded machine, because nearly every request evicts shards.

**Test.** `CheckpointHeapTest.mappedViewsNeedNoHeapInEachShard`, `ShardTest.tablesWithoutRowsTakeNoHeap` and `LargeDdlTest.refusesMoreViewsThanTheShardCountAllows`. A shard without tables of its own must still refuse a snapshot that it lacks: `ShardCheckpointsTest.emptyShardWritesNoCheckpointOfASnapshotBeforeItsRestore`.
