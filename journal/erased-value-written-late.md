# Erased values returned after their cleanup

**Found by** a model's reading (the pack and the newest checkpoint), and by the simulation's runs with erasures (the index file).

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A paused maintainer finished its pack after `complete`, and the file stayed. | Cleanup ran four times in a grace period: every 15 minutes by default. | After an erasure, its delay starts at zero and doubles, and again when the members change. | `ErasureScenarioTest.latePackOfAPausedMaintainerIsDeleted` |
| An old index file existed at `complete`. | It had reappeared after the first phase, which alone looked at the index. | The last phase waits for its deletion. | `ErasureScenarioTest.erasureWaitsForAnIndexFileThatReturnsAfterItsFirstPhase` |
| A late upload of an old index stayed until further checkpoints were written. | The newest two checkpoints never expired. | One that missed an erasure expires at once. | `ErasedViewsTest.indexCheckpointThatMissedTheErasureExpiresEvenIfItIsTheNewest` |

**Limit.** The late write itself cannot be prevented. A process can pause between any check and its put, the store has no condition on another object, and an erasure that waited for every former process would never complete after the loss of a machine.
The same holds for the event file of a paused ingest node. Nothing references such a file.

**Cost.** On a lake that has had an erasure, about seven more listings of `data/` after each change of the members.
