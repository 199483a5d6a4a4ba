# A request with Load-Id escaped the limit of events times views

**Found by** an independent model tester of the core.

**Symptom.** 1,000,000 events for 101 views got 200, and were visible 23 s later on saturated cores.

**Cause.** [The limit](large-request-invisible.md) had moved from the parser to the path of keyed requests, and no request with cursors had a delayed acknowledgement.

**Fix.** Both apply to a chunk of over 40,000 events. A chunk whose position has passed still gets 409.

**Test.** `ExpensiveRequestTest`.
