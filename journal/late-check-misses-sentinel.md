# A late check took the store for a copy

**Found by** a developer, at a load average of 200.

**Symptom.** A background operation failed once with "no longer the store on which this node started".

**Cause.** Its [check](store-identity.md) chose the newest sentinel, and read it over five renewals later, when the process had deleted it.

**Fix.** If the process itself has deleted the sentinel that a check misses, the check reads the current one. Any other miss still means a clone.

**Test.** `ClonedStoreTest.checkThatOutlastsItsSentinelRevealsNoClone`.
