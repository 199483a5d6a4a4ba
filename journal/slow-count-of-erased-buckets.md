# A slow count of erased buckets never committed

**Found by** the simulation's runs with erasures, with a short grace period.

**Symptom.** Every bucket was reported as erased, again and again, and the erasure stayed in its first phase.

**Cause.** The orphan boundary passed the report's base snapshot while the buckets were counted, so the log refused each report. By default that takes a count of over two minutes.

**Fix.** The boundary waits for the count, as it does for a rewrite.

**Test.** `MaintenanceTest.countOfErasedBucketsCommitsEvenIfItOutlastsTheGracePeriod`.
