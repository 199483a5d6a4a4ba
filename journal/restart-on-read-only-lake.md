# A node that restarted on a read-only lake answered no read

**Found by** a review of the restart path, and reproduced by an independent model stress tester with six nodes.

**Cause.** Such a node cannot prove to its peers that it shares their store, so it must merge their key buckets itself. It did so only if that at most doubled its key index.

**Fix.** It always does. The node would answer nothing otherwise, and it drops the extra buckets once it has joined.

A node without the `merge` role had no such source if the lake's change log lacked the last commits. It now fetches them from the merge nodes without being admitted. Changes depend on the log alone, so a merge node
sends those up to the node's last snapshot if its own log has that snapshot with the same commit time. It bypasses its relay, which may have restarted too; an independent model tester found that the first version did not. Admission on a one-way proof was rejected: on a copy of the lake, the node would get the original's later changes.

**Tests.** `UnwritableLakeScenarioTest.oneOfSixMergeNodesAnswersAfterARestartOnAReadOnlyLake` and `readerAnswersAfterARestartOnAReadOnlyLake`; `MergeGuardTest.unadmittedProcessGetsOnlyTheChangesOfItsOwnLog`.

**Cost.** The disk space of the whole key index, for the duration of the fault.
