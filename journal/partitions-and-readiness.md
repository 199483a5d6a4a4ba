# Partial partitions, and readiness

## Leadership

With one link cut among three nodes, release 1 had 5 leaders in 12 s and then removed a healthy node. Both ends of the link reached
a majority, which was all that a claim needed.

| change | what it prevents |
| --- | --- |
| A claim needs a majority that has lost the leader | The two ends depose each other. |
| A member stays while a live member reaches it | The far end is removed after 10 s. |
| A third node relays proposals | The far end cannot commit. Handing over alone fails when no node reaches all others. |
| The leader hands over to a node that reaches strictly more members | The far end learns of entries only by polling, up to 100 ms late. |
| The leader keeps appending for an hour after a removal | The removed node finds the log idle, and claims the leadership. |
| A removed node joins again only if it reaches the leader | A node that can only send is added and removed every 10 s. |

A heartbeat object in the store would tell a removed node that the leader lives without any limit in time. Empty entries already
did that for members, so they were kept. A partition that outlasts the hour can move the leadership of an idle cluster.

## Readiness

A cut-off node stayed ready for 10 to 12 s, during which it refused session reads after 900 ms each.

| option | verdict |
| --- | --- |
| Lower the staleness limit to 1 s | A large commit, a failover or an outage of the lake drops every node at once. |
| Not ready while the leader is silent | Drops both survivors of a failed leader. |
| Not ready if any peer is fresher | Under overload, the node that lags least gets all the traffic. |
| **Not ready if 0.8 s stale, and either without a leader and a majority, or behind half of the serving nodes** | Chosen. |

The first version had no state. A cut-off node then became ready each time that it caught up from the change log in the lake, and the
simulation found nodes that became ready again while seconds stale, because their peers had fallen behind too.
Staleness alone also missed a cut-off node that keeps up through the lake, too slowly for sessions. It is now not ready once it has
found three entries that nobody pushed.

For a while all nodes stayed ready in an outage of the whole lake. That reversed a documented 503, and the load balancer's fallback
keeps dashboards working without it, so it was removed.

Refusing every read that has waited 40 ms for its `min_snapshot` would also bound the wait, but turns a busy moment into errors for
clients without a second node. So only a node that knows that it is cut off or behind refuses early. Reads in the first 0.35 s of a
partition still wait until then. A cut-off leader that reaches the lake is ready until it is replaced, because nobody else commits.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Failures

| event | response |
| --- | --- |
| The leader is silent for 1 s | Once a majority has lost it, one of them claims the leadership with a log entry, which fences the old leader. Without a majority a node claims it only after the log has stood still for 2 s; a leader that misses a node keeps appending, for up to an hour after its removal. |
| A link between the leader and another node fails | Both stay members, and a third node relays the proposals. A node that reaches more members than the leader is given the leadership. |
| A node is cut off or slow | It is not ready once it is 0.8 s stale, or sees the log grow without it. After 0.35 s without contact it refuses a `min_snapshot` that it lacks in 20 ms; a connected node forwards that read instead. |
| The leader cannot reach the lake for 2 s | Another node claims the leadership, and keeps the old leader's log current. |
| A merge node fails | Every key bucket has two active replicas. Up to three serving nodes read from both, so nothing changes. More read from one, and switch within 0.4 s. |
| No member reaches a node for 10 s | The leader removes it, and the others rebuild its replicas from the lake. |
| A node joins or returns | One that returns under its id gets its key buckets back. It restores its share on all processors while the others serve, and refuses reads until it has its shards. On a large lake it then [warms up](../docs/failures.md#a-restart) for 7 s before it is ready. A previous owner drops a replica only when the new owners have caught up. |
| A disk is empty, old, corrupt, from another lake, or from before the lake was restored from a backup | The [key index](key-index.md#structure) is restored from its checkpoint and the events after it. Shards always come from the lake. |
| Derived files in the lake are lost or corrupt | The merge nodes regenerate them from the events. |
| The lake is lost | [Restore](../docs/finance.md#back-up-and-restore) a backup. From a plain copy of a running lake, first delete `changelog/`, `index/` and `checkpoints/`, which may be newer than its log. |
| All nodes restart | They refuse events until every live serving node has its shards, for at most 30 s, so that the replay does not chase a growing log. |
| The views fall behind | Beyond 1.5 s, new writes are held and then refused, and acknowledgements wait for up to 5 s. Beyond 10 s, reads get 503 unless `max_staleness_ms` allows more. |
| The lake is unreachable | Writes get 503. Reads continue, with a growing `staleness_ms`. |
| SIGTERM | The node refuses new events, names the next leader, and has 10 s to finish its requests and 10 s more to stop its threads. If one remains, it logs the stack and exits with code 1. See also [draining](../docs/operations.md#add-drain-and-restart-nodes). |
| An invariant is violated | The process exits. |

While a node uses over 70% of its processors, packing, checkpoints and compaction share 4% of them; that share doubles for every 4 s of backlog.

Every 30 s the key index and the shards are checkpointed incrementally. A [shard's checkpoint](rollup-storage.md) also serves the retained snapshots,
pins and tags since the previous one, so a restart replays only what follows the newest.
