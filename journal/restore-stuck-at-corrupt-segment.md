# A starting node never became ready after a corrupt segment

**Found by** the simulation's runs with erasures; the defect needs no erasure.

**Symptom.** The node logged `Cannot evict a shard from the heap` every second, and stayed unready.

**Cause.** A restore maps the tables that exceed its heap without reading them. When the replay filled the heap, the eviction met the corrupt segment and was repeated forever. Only served shards were restored again after such a loss.

**Fix.** A restore or rebuild starts again from the remaining checkpoints when an eviction or a spill meets a lost segment.

**Test.** `StorageScenarioTest.restoreWithAFullHeapStartsAgainAtACorruptSegment`. Its first version passed without the fix, because the restore read the damaged byte at once.
