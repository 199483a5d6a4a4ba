# Handshakes kept a restarted cluster down

**Problem.** After a restart of all nodes at 80,000 tiles/s, release 3 failed 0.5 to 1.2 million tiles once a node was ready, and release 2 at most 60,000. Beside a flood, a large commit took 16 to 35 s instead of under 2.

All runs are `bench --workload production --days 30 --history-events 500000 --tail-drills ...` on a guest with 32 vCPUs, with a warm-up of only 6 to 18 s. They were stopped after the last drill or at a time limit, so the final state was not compared.
The vCPUs waited 1 to 251 s for the host in a run. Connections are from HAProxy's `show stat`.

## Cause

The nodes and the configuration of each release, crossed, at 80,000 tiles/s. One run each; release 3's nodes were not run with release 2's configuration.

| nodes | configuration | connections to nodes in the warm-up | `kill-leader` | HAProxy's cores |
| --- | --- | --- | --- | --- |
| Release 2 | Release 2 (HTTP/2) | 159 | None failed, page p99 105 ms | 6.7 |
| Release 2 | Release 3 (HTTP/1.1) | 48,591 | 5.2% failed | 9.8 |
| Release 3 | Release 3 | 36,538 | Not finished in 68 s | |
| Release 2 | With `maxconn 1024` | 4,522 | None failed, 441 ms | 8.7 |
| Release 3 | With `maxconn 1024` | 4,747 | None failed, 181 ms | 8.6 |

So the configuration explains the regression. A delay puts all 6,000 client connections in flight, and each needs a handshake with a node. These outlast the timeout of 1.5 s, which closes them, and the retries open new ones.
The checks fail too, and traffic alternates between two backends with separate pools. On a busy machine at 40,000 tiles/s, that had not ended after five minutes.

The late commit has a second cause: it remained with `maxconn`, and depends on `tune.maxpollevents`. An upload presumably advances by one buffer in an iteration of a saturated thread.

## Options

| change | result, at 80,000 tiles/s |
| --- | --- |
| `maxconn 256` | 8.4% failed in `kill-leader`: two nodes need more. |
| `maxconn 1024` | No storm, but 0 to 31% refused beside the flood. HAProxy seems slower once it queues. |
| **`maxconn 1536`** | With `maxpollevents 32`, none refused in two floods, and page p99 of 105 ms in `kill-leader`. |
| `maxconn 2048` | None refused in five floods, but the first load had a round of 6,000 retries. |
| `maxpollevents` 200, 32, **16**, 8 | Longest send to visible beside the flood: 8 to 13 s; 1.6 to 28; 1.8 to 4.3; 1.9 (one run). |
| `set-nice` for writes | 8.3 s. No gain. |
| `tune.idle-pool.shared off` | 41% refused without a fault. |
| `roundrobin`, as a bound for the cost of `leastconn` | 8.6 cores. No gain. |
| 8 instead of **64** reads for an unready node | Half the tiles while cold, and full speed no sooner. |
| **No warm-up in an outage** | Ready after 10.5 to 13.4 s instead of 17.8 and 19.1. It still follows if few clients send tiles. |

A limit lets one caller hold every slot with unread responses, so a table counts them by token. Against mock nodes, 1,445 of 3,500 such requests were held, and another token was answered. No automated test has that many connections.
The first sampled version counted a response before it checked the limit, and so refused only the sampled ones.

## Result

`restart-all`, three runs each. At 20,000 they alternated. At 80,000, release 3 alternated with `maxconn 1024`, and the shipped configuration ran later.

| | release 3 | `maxconn 1024` | shipped |
| --- | --- | --- | --- |
| 80,000: unanswered after the first readiness, thousands | 685, 651, 686 | 546, 772, 425 | 504, 527, 390 |
| First readiness, s | 18.5, 17.3, 16.2 | 14.3, 12.7, 13.0 | 16.4, 12.5, 12.5 |
| All unanswered, millions | 2.24, 2.11, 2.04 | 1.75, 1.86, 1.53 | 1.87, 1.61, 1.47 |
| Of those, timed out or disconnected | 633,000, 632,000, 653,000 | 1,790, 2,373, 1,075 | 3,130, 1,297, 1,757 |
| Connections to nodes, thousands | 39, 41, 45 | 9, 5, 6 | 6, 8, 7 |
| 20,000: unanswered after the first readiness | 33,236; two runs unfinished | | 32,715, 16,191, 39,182 |
| First readiness, s | 16.1 | | 9.6, 12.1, 12.4 |
| Timed out or disconnected | 32,705 | | 837, 1,072, 498 |

`analysts` with the shipped configuration, 15 s after such a restart: 0.1%, none and 44% refused; visible in 2.0, 3.1 and 4.3 s. The vCPUs waited 12, 42 and 192 s.
Release 3 finished it once: none refused, page p99 303 ms, visible in 10.3 s. **So tiles beside a flood are worse than before**; HAProxy's highest rate fell from 90,000 or more to about 86,000 tiles/s.

## Misses

| target | where the time goes | untried |
| --- | --- | --- |
| Tiles within 6 s | A node listens 4 to 7 s after the drill's start, and has level shards at 8 to 13 s. Sessions need the merge's replay too. | Checkpoints of all shards at one snapshot |
| Release 2's 60,000 failed tiles at 80,000/s | Full speed comes about 10 s after the first tile. Not profiled again; [earlier](restart.md) it was the compiler. | Compiler directives |
| Page p99 of 100 ms beside a flood | HAProxy takes over 100 µs a tile over HTTP/1.1, against 84 over HTTP/2, and is saturated. It was not profiled. | More cores; a newer HAProxy |
