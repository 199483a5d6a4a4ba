# An eviction could empty a view that had just been dropped

**Found by** reading the background jobs for the mistake of [the abandoned spill](abandoned-spill.md). It was not seen on a running node.

**Symptom.** Until the replay's next step, a read of the dropped view, as at a tag, could have lacked the rows up to the checkpoint.

**Cause.** A checkpoint omits the views that are dropped when it is written. If that happened during one long apply, the shard still had the view, and took the missing table for an empty one.

**Fix.** An eviction first gives the shard the current schema.

**Test.** `ShardCheckpointsTest.evictionToACheckpointWithoutADroppedViewLeavesThatViewUnreadable`.

**Cost.** None.

The other jobs do not have that mistake:

| job | why late or repeated work is harmless |
| --- | --- |
| Shard checkpoint, rebuild of a tag | It reads at an explicit snapshot, and fails if that is released. A second writer compares digests. |
| Flush, compaction and checkpoint of a key index; backfill | A bucket replaces its replica only after its last task has ended. Runs are immutable and named by their snapshots. Replicas write equal content because merging is deterministic; nothing compares it. |
| Pack, pack merge, erasure, split, expiry of segments | Only a log entry gives it effect, and the log's rules refuse an outdated one. |
| Slice | A reply must match an open request, and a feed that may have missed a change removes all slices. |
