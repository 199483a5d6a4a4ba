# The retry of a committed request was rejected

**Found by** an independent model tester of the core.

**Symptom.** 700,000 events committed on a node of 1 GiB. The same request and key got 413 from a node of 512 MiB, and a smaller one got it after `ADD COLUMN`. A producer that then splits it commits the events twice.

**Cause.** The key was looked up after the parse, whose limits depend on the node and the schema. [An earlier fix](large-request-invisible.md) had exempted retries from one limit only. A new view that overflows gave 400 in the same way.

**Fix.** If the body of a committed key is refused, it is read again for its digest and row count alone. If the digest is the commit's, the log answers from the key. A keyed 400 or 413 follows a read of the log's end, and becomes 503 if that shows the key.
A keyed body that the node cannot even hold is discarded to its end, and gets the same check. The first fix consulted only the node's own state there, so a lagging node still answered 413.

**Test.** `CommittedRetryTest`.

**Cost.** Two more lookups of the key for each keyed request; not timed.
