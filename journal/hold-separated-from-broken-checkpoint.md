# A tag got a checkpoint whose segment was gone

**Found by** the simulation (seed 169, after an unrelated change of the schedule).

**Cause.** A node gave a tagged snapshot a checkpoint of its own, derived from one whose segment the lake no longer had, probably because a power loss had undone its deletion. It had a local copy, so it did not notice.
The new checkpoint was later deleted as corrupt, which cost a replay but no wrong answer.

**Fix.** A separation first checks that the lake has the segments.

**Test.** `ShardCheckpointsTest.separatesNoHoldFromACheckpointThatLostASegment`.
