# Tiles fail on a restarted node that is ready

**Found by** the benchmark's [drills](restart.md), at 20,000 tiles/s on three nodes of 4 cores: after a restart of all nodes, and once around a restart with an empty disk. It is still open.

**A check for a cause other than load.** Three nodes, each pinned to 4 shared cores, had 2,100,000 groups and a writer of up to 17,000 events/s. Twelve sessions sent about 500 tiles/s to the nodes that said they were ready,
one of them at a pin. One run:

| phase | tiles | failed | slowest, s |
| --- | --- | --- | --- |
| No fault | 19,797 | 0 | 0.22 |
| After all nodes were killed and restarted | 15,605 | 0 | 0.24 |
| Around one node's restart with an empty disk | 26,284 | 0 | 0.19 |

So a ready node had what it needs to answer. At the full rate, the first ready node presumably lacks processor time, because it gets the load of three while it still compiles.
The drills were not repeated after [the listener got its own thread](flood-delays-new-connections.md), for lack of idle cores.
