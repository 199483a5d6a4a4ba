# Scale on real machines

These are the runs of release 1, whose `docs/scale.md` has their set-up; [relays.md](relays.md) has the later ones. The series from 4 to 64 nodes ran the build of "Give filters more of the memory,
and make those of large runs more selective", and the large data set that of "Record the costs of large clusters and the elasticity runs". Only the
second has "Send fewer heartbeats between serving followers".

## A generator on several machines

One process held the model, sent the events and checked the answers, so one machine limited the load. The options were:

| option | verdict |
| --- | --- |
| A coordinator that tells workers the rate and receives their samples | It could search, but needs a protocol and a listener with its own access control. Not built. |
| Generators that compare their answers with each other | It misses an error that all replicas share. Not built. |
| Independent processes that record, and a later report | Chosen. Events are a function of a seed and the request sizes, so 180M of them are about 2 MB of recording, and the writer needs no model. |

The price is a fixed staircase instead of a search, and a wrong answer is found only afterwards. Four runs were spoiled by a start time 2 to 14 s
ahead, which some processes missed; the report shows such steps as incomplete. Allow 20 s.

| run | sampled answers equal to the model | `verify` |
| --- | --- | --- |
| 4 to 64 nodes | 22,271 | 187.6M events, 3.4M groups, 89 s |
| Large, `--replicas all` | 8,182 | 242.9M events, 40.7M groups, 111 s |
| Large, `--replicas 2` | 2,598 | Could not compare: the export of 39M groups got 422, because only a node with every shard streams it |

The report's own comparison of the final state was not run at these sizes.

## What bends the curve

Answers under overload, in 1,000 queries/s, from the nodes' counters. The benchmark's own rate overstates an overloaded step, because it includes
the tiles that end after it.

| serving nodes | adding nodes (generators) | removing nodes, 20 generators | mean Netty speed |
| --- | --- | --- | --- |
| 4 | 43.1, 43.5, 38.8 (4) | 42.3, 39.1, 35.7 | 1 |
| 8 | 53.6, 63.6, 59.6 (11) | 73.0, 80.3, 79.2 | 0.96 |
| 16 | 114.7, 121.8, 131.3 (11) | 136.5, 155.3, 154.7 | 1.03 |
| 32 | 257.6, 259.7, 244.2 (20) | 235.1, 293.0, 271.6 | 1.05 |

The medians of all six give 79% of linear at 32. Generators used at most 1.9 of their 4 cores.

- **Wrong guess: the drop from 4 to 8 is the protocol.** The first series is flat from 8 to 32, and the second has no such drop. New nodes of 2 cores
  still compiled one to four minutes after they started (C2: 8 to 13% of their CPU), and the first four had run for longer.
- **Cluster size costs about 14%.** The first four machines and their four generators gave 38.2 and 35.9 inside the cluster of 32, against a median of 43.1 alone.
  A third step was disturbed by another process.
- **Part of that is forwarding.** `cluster-io` took 0.02 cores with 4 nodes and 0.09 with 16 or 32. Remote reads were 2 to 3% of the samples and JSON 4 to 5%,
  although every node holds every shard: an overloaded node hedges to peers that are as busy. Heartbeats were under 1%, without their share of the tunnel.
  A budget for hedges was not tried.
- **The tunnel is not the whole limit.** A fixed body of 2.8 KB reached 25,000 requests/s on each of four machines, with ingest still running and p99 near 1 s.
  The same control on 32 machines was one of the spoiled runs.
- **Commits slow down at 64 nodes**, from over 40 a second to 10 to 18. Each merge node then sends 60 to 120 MB/s, mostly changes, and MinIO was up to 3 cores busy. The leader's
  threads were far from saturated. With the tiles stopped, an append took 20 ms and the leader made about 35 a second. The cause was not isolated; smaller clusters had such slow phases too, mostly while MinIO was busiest.

## Bursts

At 1,000,000 events/s offered, no process used half of its machine, yet under 500,000 were acknowledged. A store read took 34 to 79 ms, and the visible
snapshot trailed by up to 0.9 s. `VisibilityLag` admits the rows that were applied in the last 250 ms. Once the path from commit to visibility takes longer,
a window of that size lowers the rate, which shrinks the window again.

A build with that constant made variable, in alternating bursts of 8 s, with `--replicas 2`, about 13,000 queries/s and MinIO on tmpfs:

| window | 1,000 events/s | worst visible p99 in or after the burst |
| --- | --- | --- |
| 250 ms | 683, 478, 579 | 9 to 15 s |
| 1,000 ms | 806, 916, 852 | 4 to 7 s |

The default is unchanged. Where processors are the limit, the larger window would let reads wait four times as long for their snapshot, and the
burst drill was not repeated with it. Adding the idle time from commit to visibility to the 250 ms should serve both cases.

A first try of the larger window is void, because MinIO's disk filled up. Writes were refused and retried, and that lake still verified.
MinIO keeps deleted objects for minutes: 9 GB of trash beside 11 GB of lake.

## Two replicas

Eight nodes saturate at 55,000 to 60,000 queries/s, a sixth of `--replicas all`, and beyond that tiles time out or are refused. Three quarters of the seller tiles and
every marketplace tile need other nodes, each with a message of its own. In a profile at 20,000 queries/s, `cluster-io` had 36% of the samples, `http` 22%,
`scan` 15% and checkpoints 13%. The hot seller's two replicas did not stand out, so remote reads saturate first. Batching them, or keeping the
marketplace totals on every node, was not tried.
