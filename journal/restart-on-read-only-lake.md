# A node that restarted on a read-only lake answered no read

**Found by** a review of the restart path, and reproduced by an independent model stress tester with six nodes.

**Cause.** Such a node cannot prove to its peers that it shares their store, so it must merge their key buckets itself. It did so only if that at most doubled its key index.

**Fix.** It always does. The node would answer nothing otherwise, and it drops the extra buckets once it has joined.

**Still open.** A node without the `merge` role has no such source if the lake's change log lacks the last commits. Admitting it on a one-way proof was rejected: on a copy of the lake it would
answer with the original's changes.

**Tests.** `UnwritableLakeScenarioTest.oneOfSixMergeNodesAnswersAfterARestartOnAReadOnlyLake`; `readerAnswersAfterARestartOnAReadOnlyLake` is expected to fail.

**Cost.** The disk space of the whole key index, for the duration of the fault.
