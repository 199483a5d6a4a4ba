# A node that was cut off refused valid requests

**Found by** an independent model tester of recorded histories. A tester of the clients then showed a `load` that committed nothing, from a stale position.

**Symptom.** The node gave 400 to the retry of a committed request, 404 for a new table, and 409 to a load's next chunk.

**Cause.** Only queries of an unknown view read the end of the log before a refusal.

**Fix.** Every endpoint was checked. A 400, 404 or 409 for events, a 404 for a row and a 400 for a query now follow a read of the log's end, and become 503 if that fails or the answer may have changed.
Loads, Kafka skips, erasures and drains read it first, as do the descriptions of a table, the schema, an erasure and a drain. `/v1/status` and `/v1/placement` remain one node's view.

**Tests.** `LaggingNodeTest.refusesNothingThatAnUnseenSchemaChangeAllows` and `reportsNoOutdatedPositionOfALoad`.

**Cost.** One read of the log, shared by concurrent requests. Invalid events get 503 while the lake is unreachable.
