# A node on a read-only copy made the original refuse reads during an outage

**Found by** an independent model tester of copies. While the original's lake was unreachable, all sellers' tiles and reads at a tag got 503.

**Cause.** Any unadmitted process that sent a heartbeat counted as one that might commit a `REVOKE`. The copy's node cannot remove the copied members, so its heartbeats never end.

**Fix.** A node writes a further challenge for a peer that stays unadmitted for a second. A peer that does not find it runs on another store, and no longer counts.
A process that first appears during the outage cannot be tested, and still counts.

**Failed attempts.** Reporting a miss of the first challenge changed nothing, because a copy of a running lake contains it. Trusting the peer's report that it cannot lead was rejected: without a round trip, that report may be old.

**Tests.** `UnconfirmedStateScenarioTest.nodeOnAReadOnlyCopyDoesNotPreventReadsDuringAnOutage`; `nodeRefusesATagThatAFormerlyReadOnlyProcessRecreated` guards the other direction.

**Cost.** One empty object for each such peer, and one read a second by a read-only peer on the same store.
