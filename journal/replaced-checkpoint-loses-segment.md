# Cleanup deleted a segment of a past tag's checkpoint

**Found by** a seed of the simulation with erasures, after an unrelated change had moved its schedule.

**Cause.** A node replaced a checkpoint that lacked a view of a past tag. The replacement inherited an older segment, and had no new one, by which a collection would have noticed it.
The collection listed the used segments from its cached copy of the first version. Only then did it read the replacement, find the tag covered, and let everything older expire.

**Effect.** The next collection deleted the checkpoint as corrupt, so the tag had to be built again. No answer was wrong.

**Fix.** The collection adds the segments of the checkpoints that it has read while choosing what to keep.

**Test.** `ShardCheckpointsTest.keepsTheInheritedSegmentsOfACheckpointThatWasReplacedToCoverAHold` fails without the fix. The seed was not run again, since seeds do not survive code changes.
