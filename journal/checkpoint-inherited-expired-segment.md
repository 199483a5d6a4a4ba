# A tag's checkpoint inherited an expired segment

**Found by** the simulation (seed 13 with erasures, after an unrelated change of the schedule).

**Symptom.** A collection deleted the only checkpoint of a tag as corrupt, with no damage to the lake. It cost another replay, but no wrong answer.

**Cause.** A collection expired a checkpoint and its segments while a later snapshot was being tagged. A power loss undid the deletions.
The tag's replay then continued that checkpoint, so its own named segments that the log had already released for deletion.

**Fix.** `CheckpointWriter` neither continues nor separates a checkpoint with a segment that the log lists as expired. It takes an earlier parent, or writes all cells.
A segment can still expire during the write. The collection then deletes the checkpoint, as it does any late one, and the tag is replayed again.

**Tests.** `ShardCheckpointsTest.inheritsNoExpiredSegment` and `separatesNoHoldFromACheckpointWithAnExpiredSegment`.
