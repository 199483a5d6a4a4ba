# An erasure waited for a segment that nothing deleted

**Found by** `SimulationTest.keepsPromisesWithErasures`.

**Symptom.** An erasure stayed in its last phase. The lake had one old segment that no checkpoint used.

**Cause.** The collector reads each checkpoint once, and notices a replacement by a segment that was written for it. A tag's checkpoint had been replaced by one without such a segment.
The collector kept the former segments for as long as it ran, while the erasure, which reads the checkpoints anew, waited for their deletion.

**Fix.** In that phase the collector reads the checkpoints anew too.

**Test.** `ShardCheckpointsTest.erasureExpiresTheSegmentsOfACheckpointThatAnEmptyOneReplaced`.

**Cost.** One more read of each checkpoint in each collection of that phase. Without an erasure, such a segment stays until the maintainer restarts.
