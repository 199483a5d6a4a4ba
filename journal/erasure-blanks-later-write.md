# An erasure removed a value that was written during it

**Found by** an independent tester.

**Symptom.** Two seconds after an erasure of an order's `email` was accepted, an amendment with another address was acknowledged. The lookup and the event files then had NULL. No view reads such a column, so no total changed.

**Cause.** The [erasure](erasure.md) masked every event of its keys up to the end of its first phase, because the compaction of an index cannot tell when a row was written.

**Options.** Only the last was built; the others were judged by reading.

| option | drawback |
| --- | --- |
| Refuse the writes of those keys meanwhile | It blocks whole requests and Kafka partitions for as long as the indexes take |
| Store each key's version with the erasure, as a source's table does for all keys | A correction with an equal version is still erased |
| End a run at the erasure's snapshot, and rewrite only the runs up to it | No compaction may cross that snapshot until the last part, and a rewritten run would have its input's name |
| The merge itself rewrites the keys' rows at that snapshot | It must take the keys of all queued parts then, up to 10 million, while every view waits |
| **Rows that are stored meanwhile carry their snapshot id** | About 6 bytes for each such row, and a test of the first byte in each read of a stored row |

**Fix.** From feature level 5 the log records the request's snapshot, for its queued parts too. The compaction leaves a row with a later stamp alone, and the packs are masked only up to that snapshot.
The stamp starts with a non-canonical encoding of zero, so no stored row changes its meaning. A suffix would not do: a column that is added later reads further bytes as its flags.
An equal request was a retry during the whole first phase. That would now report success for a value that was stored again, so it gets 409 once the table has had an event.

**What remains.** An erasure that starts below level 5 keeps the earlier rule, because nodes of release 4 take part in it. A Debezium row that [waits in a cursor of release 3](erased-value-in-kafka-cursor.md),
and is written between the request and the update of that cursor, counts as a later event.

**Tests.** `EraseAfterChangesTest.valueThatIsWrittenDuringAnErasureStays`, with equal versions and a queued part; `ErasureRulesTest.takesAnEqualErasureForNoRetryAfterAnEventOfItsTable`; and the simulation, whose model now erases up to the request's snapshot.
