# A spill that outlived its replay counted a snapshot twice

**Found by** a review of the read path, and then an independent model tester of rollups on unchanged processes.

**Symptom.** With nodes of 512 MiB and commits of 100,000 to 150,000 rows, `gross_cents` was 465,155,400 instead of 465,000,000 at the newest snapshot,
on every node, also after a restart with empty disks. Tags were wrong with 2 to 3 GiB. A read of such a checkpoint stopped the node if a row count was negative.

**Cause.** A spill writes checkpoint N+1 as the shard's checkpoint plus the changes of N+1. It read the shard's snapshot id when it reached the shard, and took it for N.
The end of a restore, or a handover, closes the replay and gives the same shards to a new one, for which N+1 may fit the heap. The spill went on, and published
N+k plus N+1 as checkpoint N+1. Later checkpoints extended it.

**Fix.**

- A spill gets N from its replay, and reads the shard at N like any query. If N has been released, it fails.
- Closing a replay cancels its spills. That only frees their threads and heap: a spill that misses the cancellation writes the right checkpoint.
- `ShardCheckpoints.write` refuses a chain whose segments are out of order or end after its snapshot.

**Tests.** `StorageScenarioTest.spillThatOutlivesItsReplayCountsNoSnapshotTwice` suspends the spill, hands half of the shards to a second node, and resumes the spill once
the new replay has passed the snapshot. Without the fix, all five seeds answer with doubled groups. `ShardCheckpointsTest` checks the first and the third point alone.

**Cost.** None was measured.
