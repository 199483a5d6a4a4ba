# A long export was refused as stale

**Found by** an independent model stress tester.

**Symptom.** An export that scanned for over 10 s got 503 at its end if anything had been committed meanwhile, although it may scan for 120 s.

**Cause.** Every read checked the default staleness limit again after its scan.

**Fix.** An export checks the default only when it selects its snapshot. An explicit `max_staleness_ms` is still checked afterwards too.

**Test.** `VisibilityScenarioTest.exportMayScanForLongerThanTheDefaultLimit`.
