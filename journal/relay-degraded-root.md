# Readers stayed with a degraded relay beside a healthy one

**Found by** `RelayScenarioTest.rootThatReachesPartOfTheCoreIsReplaced`, after unrelated changes shifted its seeded schedule. Before them it failed with 11 of 24 seeds, but not with its own.

**Symptom.** Five seconds after a region's root lost part of the core, some readers were still up to 4 s stale. No answer was wrong.

**Cause.** The standby is fed by the root, so it can get the penalty of 5 s for the root's failure. With no preferred relay, a reader kept its current one, even if that was degraded.

**Fix.** A healthy relay with a penalty ranks above a degraded one. A reader whose relay is healthy still keeps it.

**Test.** That scenario, unchanged. It failed with 11 of 24 seeds, and now with none. The bug was seen only in the simulation.
