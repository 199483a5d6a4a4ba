# Row lookups had no staleness limit

**Found by** an independent model tester of recorded client histories.

**Symptom.** During faults, lookups got 200 with a `staleness_ms` of 12,576, and of 9007199254740991, which a rollup refuses.

**Cause.** `RowEndpoint` reported the staleness, and compared it with nothing.

**Fix.** It applies the check of the rollups, and takes `max_staleness_ms`. Before it refuses, it reads the end of the log and asks for a row at that snapshot.

**Cost.** A lookup gets 503 while no replica of its bucket is recent enough.

**Test.** `LaggingNodeTest.refusesARowThatIsStalerThanItsLimit`.
