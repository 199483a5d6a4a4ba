# Checkpoints of release 2, or of another lake, were trusted

**Found by** independent model testers of rollups and of the operator's tools.

**Symptom.**

- After [a spill had counted a snapshot twice](abandoned-spill.md), the lake kept the wrong totals whatever release read it.
- A lake that `init` created where a `restore` had been interrupted answered with the totals of the backup's lake.

**Cause.** A checkpoint was valid if its checksum, shard and snapshot id matched its key. The descendants of a wrong checkpoint have well-formed chains. Of two writers of one
checkpoint the first won, and nothing compared them.

**Fix.** The format is now `shard-checkpoint 4`.

- A checkpoint of version 3 is deleted when it is read, like a corrupt one. The shard is restored from an earlier checkpoint of release 1, which had no spills, or else from snapshot 0,
  and the merge nodes regenerate the changes from the events. The node is unready meanwhile. Pins and tags get new checkpoints from that replay, or from a repair.
- A checkpoint names the lake that wrote its snapshot. A restored lake thus accepts its source's checkpoints up to the backup's snapshot, and no later one.
  Segments need no id: their keys are random, their checksums depend on the key, and only a checkpoint leads to one.
- Each segment has a digest of each table, and digests add up like the cells. A merge that changes the sum is discarded. A writer that finds another's checkpoint with another sum
  deletes it, and exits, because one of the two nodes has wrong cells.

**Rejected.** Trusting the chains whose segments are in order misses the descendants. Trusting a lake without large commits needs the heaps and the backfill steps of its past nodes,
which nothing records. Any exact check reads every live row.

**Tests.** `DriftedLakeTest` upgrades and restores a lake that release 2 really damaged, and reads the newest snapshot, a pin and a tag. `ShardCheckpointsTest` covers the lake id and the digests.

**Cost.** The first start after release 2, and each restore of its backups, merges every event again.
