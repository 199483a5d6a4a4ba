# A bound for the local segments

**Problem.** With 20 views, 17,500 events/s and a heap of 1 GiB, evictions wrote 65 MB/s, and a disk of 1.6 times the documented size filled. Three things kept replaced segments:

1. A file was deleted after 30 to 60 s without a use, and not while any checkpoint, restore or rebuild that began earlier was running.
2. An eviction gave only the largest tables the new chain, so each table of a shard could map another one.
3. A deleted file keeps its space until the collector unmaps it.

| option | verdict |
| --- | --- |
| A shorter idle time | It also protects files that are not uploaded yet, or partly downloaded. |
| Count references | Queries hold segments without an owner. |
| Evictions wait for free space | They would wait for a long restore, and stop the applies meanwhile. |
| Truncate a replaced file | A scan that still maps it would fail. |
| **Delete a complete file at once** | Chosen. The lake has it, and a mapping outlives the deletion, so no operation can fail. The worst case is another download. |

Twice a second a node deletes the complete files that no served or archived shard maps and no newest checkpoint has, after a second without a use. It requests a collection when the deleted files that are
still mapped exceed a quarter of its segments, or 64 MiB. An eviction moves every mapped table to the new chain. So the disk has two chains of a shard, that quarter, and the writes of the last two seconds.

**Measured** on that workload for 80 s, both versions at the same time. The load average of 90 allowed only a third of the event rate.

| version | events/s | segments | largest disk use |
| --- | --- | --- | --- |
| Before | 5,205 | 170 MiB | 713 MiB |
| After | 6,414 | 201 MiB | 363 MiB |

Another run of the new version had 8,739 events/s, 245 MiB of segments and 391 MiB of use. The three changes were not measured separately.

**Tests.** `StorageScenarioTest.diskStaysWithinItsBoundWhileEvictionsReplaceSegments` uses 5.4 times its segments without the deletion. `ShardCheckpointsTest.evictionLeavesAShardWithOneChainOfSegments` fails without the second change. The collection has no test of its own.
