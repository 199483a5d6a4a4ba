# An erasure moved the chunk boundaries of a replay

**Found by** an independent model tester of the core.

**Symptom.** A past tag had 151,813 orders for 151,003, in a view that never read the erased column.

**Cause.** All views share a snapshot's chunks, which are cut by size. The erasure shortened the keys of a dropped view, so a regeneration cut the snapshot elsewhere,
under the same positions. A subscriber then continued a regenerated segment with an original one.

**Fix.** If a snapshot has a dropped view that reads an erased column, each state of the erasures numbers its chunks in a range of its own, so one numbering cannot
continue another. The change log ignores segments with an obsolete numbering, which includes those that release 2 regenerated. A replay that has lost the rest of such a
snapshot starts again from its checkpoints. While the events are being rewritten, a merge skips the view, whose changes would depend on the rewrite's progress.

**Rejected, by reading.** Always skipping these views: the state does not record when a column was erased, so it would also skip a later, tagged view of that column.
Deleting the original segments during the erasure: it leaves the lakes that have already been erased.

**Test.** `ErasedViewsTest.originalSegmentsNeverContinueRegeneratedOnes` switches between four merges at every chunk.

**Cost.** A replay of such a snapshot regenerates its changes if it has more than one chunk, even if the original segments still exist.
