# An erasure removes a value that is written during it

**Found by** an independent tester. **Open.**

**Symptom.** Two seconds after an erasure of an order's `email` was accepted, an amendment with another address was acknowledged. The lookup and the event files then had NULL. No view reads such a column, so no total changes.

**Cause.** The [erasure](erasure.md) masks every event of its keys up to the end of its first phase, because the compaction of an index cannot tell when a row was written.

**Options,** none of them built:

| option | drawback |
| --- | --- |
| Refuse the writes of those keys meanwhile | It blocks whole requests and Kafka partitions for as long as the indexes take |
| Store each key's version with the erasure, as a source's table does for all keys | A correction with an equal version is still erased |
| End a run at the erasure's first snapshot, and rewrite only the runs up to it | No compaction may cross that snapshot until then |

**Test.** `EraseAfterChangesTest.valueThatIsWrittenDuringAnErasureStays`, which is expected to fail.
