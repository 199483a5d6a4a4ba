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
