# A resumed serving node made a merge node delete its key index

**Found by** an independent model tester of the core.

**Symptom.** A serving node resumed after a pause of 200 s, and a healthy merge node discarded its live key index and merged old events again.

**Cause.** The reader's next changes had expired. It looked for a later shard checkpoint only up to the end of its own copy of the log, which was as old as the pause, found none, and asked for the changes to be regenerated.

**Fix.** It reads the log to its end before it decides.

**Test.** `StorageScenarioTest.readerThatResumesAfterItsChangesExpiredRewindsNoBucket`.

**Cost.** One more poll of the log each second while a replay has a gap.
