# An eviction failed when a later checkpoint overtook it

**Found by** an independent tester, in the logs of two nodes that loaded 82M events.

**Symptom.** `Cannot evict a shard from the heap`, with `SnapshotUnavailableException`, and a count in `snaproll_maintenance_failures_total`. The eviction was repeated a second later. No answer was affected.

**Cause.** An eviction writes the changes since the shard's last checkpoint. When the periodic writer or another node finished a later one meanwhile, the shard released those changes.

**Fix.** A shard releases no further snapshots while its eviction is prepared. It releases them between two attempts, so that evictions which keep failing retain nothing; no test shows that part.

**Test.** `StorageScenarioTest.slowEvictionKeepsItsChangesAlthoughALaterCheckpointIsWritten`.

**Cost.** At most five shards keep their expired snapshots for the length of one preparation.
