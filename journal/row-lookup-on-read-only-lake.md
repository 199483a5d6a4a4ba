# Row lookups got 503 after a restart on a read-only lake

**Found by** an independent model tester, for a reader. A script with three merge nodes and a reader, on a tmpfs that is remounted read-only, showed it on every kind of node.

| node | keys answered, of 12 |
| --- | --- |
| A restarted reader | 0 |
| A restarted merge node | 7 to 10 |
| A node that kept running while the two other merge nodes restarted | 7 |

**Cause.** A lookup went only to the admitted owners of its key bucket. A process that [starts on a read-only lake](restart-on-read-only-lake.md) admits no peer, and no peer admits it.

**Fix.** Without an admitted owner, a lookup goes to the addresses of the assigned owners, and to the node itself. It names the sender's last snapshot, its commit time and the leader. The recipient answers only if
its own log agrees, and only at that snapshot or an earlier one. A copy of the lake that has commits of its own has another leader process, so it gets no row of the original. All 12 keys are now answered in each case.

**Tests.** `UnwritableLakeScenarioTest.everyNodeLooksUpRowsAfterRestartsOnAReadOnlyLake`; `MergeGuardTest.unadmittedProcessGetsOnlyTheRowsOfItsOwnLog`.

**Cost.** Two more messages between nodes. Each owner that is down delays such a lookup by 200 ms.
