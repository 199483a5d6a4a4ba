# Cleanup deleted the files that a restore was downloading

**Found by** a model's review of the known limits. An independent model stress tester, with a retention of 3 s, saw a reader that never finished.

**Cause.** Checkpoints, segments and change logs expired by the retention alone. A download that took longer lost its segments, or the changes after them.

**Fix.** Heartbeats say whether a node downloads its shards. The maintainer postpones that cleanup meanwhile, and for as long again, for at most 30 minutes, and not during an erasure.

**A failed attempt** postponed it until the node served. Seed 165 of the simulation then missed its recovery limit: a slow replay went on where the expiry of its changes would have moved it to a newer checkpoint.

**Test.** `StorageScenarioTest.restoreThatOutlastsTheRetentionEndsAndCleanupResumes`.

**Cost.** The lake keeps up to 30 more minutes of derived files.
