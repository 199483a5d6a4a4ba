# Tags need the end of the log, and grants have a lease

**Problem.** A node that cannot read the lake may lack a `REVOKE`, or a tag that was created again. Release 3 answered anyway if it inferred that nobody could commit: every member reported that it could not reach the lake,
and no unadmitted process had sent a message. A replacement that reaches the lake but not this node sends nothing, so the old node observed exactly an outage, and kept a former tag or grant without a bound.

**What failed.** Each refinement of the inference moved the fault. Counting unadmitted processes made a node on a read-only copy stop all sellers during an outage. A further challenge in the store told such a copy apart,
unless it started during the outage. Silence cannot prove that nobody commits.

| option | a `REVOKE` is complete | sellers in an outage of the lake |
| --- | --- | --- |
| Infer the outage (release 3) | After 10 s, or never | Answered, unless an unknown process sends heartbeats or a member is down |
| Confirm the log's end for each read | At once | Refused at once; each tile costs a store request |
| A lease of 16 minutes (chosen) | After 16 minutes at most | Answered for 16 minutes, whatever the other processes do |

A tag gets no lease, because a wrong snapshot is a wrong answer, and the snapshot's id is a substitute that needs no confirmation.

**Argument.** A confirmation says that at monotonic time t, taken before the store was asked, the log had no entry that this node lacks. So a `REVOKE` that the node lacks was committed after t, and the node refuses from t plus the lease.
It checks the lease before it reads the grants; in the other order, a renewal between the two would validate older grants. A pause counts, because the monotonic clock continues, and so does a [suspension](suspended-machine.md).
A restarted process has no confirmation, and cannot open the lake during an outage, so a restart extends nothing. Confirmations that peers relay count too, so a node that has lost only the store keeps its lease.

**Cost.** A node that is cut off from its peers and the lake answers under a revoked grant for up to 16 minutes, where release 3 usually stopped after 10 s; `--grant-lease` moves that trade-off.
During an outage, reads at a tag and `GET /v1/schema` get 503, and so does a malformed query, which might be valid under a newer schema.

**Tests.** `GrantScenarioTest` and `UnconfirmedStateScenarioTest` in the simulation, with the default lease; `GrantLeaseTest` on processes, over HTTP and SQL.
