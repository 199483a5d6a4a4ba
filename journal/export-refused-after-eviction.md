# An export under writes got 503 within the retention

**Found by** an independent model tester of the core.

**Symptom.** On a node of 512 MiB with 3,000,000 groups and one writer, 4 of 15 SQL scans and 1 of 11 exports got "cannot read snapshot" after 4 to 17 s.

**Cause.** An eviction took the snapshot from a running scan. A checkpoint covers it then, but a read started no attempt after its first 900 ms.

**Fix.** An export or SQL scan starts up to three later attempts, within its time limit.

**Test.** `ServingScenarioTest.exportWhoseLongScanLosesItsSnapshotScansAgain`.
