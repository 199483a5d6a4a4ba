# The simulation exempted every rebuilt snapshot from a check

**Found by** a review of the changes to fault tests.

**Symptom.** `DerivedDataCheck` would not have noticed the deletion of a past tag's checkpoint at any time after its rebuild.

**Cause.** An expired snapshot can be tagged after a collection has found its checkpoint unneeded; the tag is then rebuilt or repaired. To allow that, the check skipped such snapshots altogether.

**Fix.** A deletion is exempt only if the collection that requested it began before its node knew of the tag.

**Test.** `SimulationTest`.
