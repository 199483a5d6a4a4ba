# Latency and restart time around a node fault

[The first drills](failure-drills.md) missed page p99 <= 250 ms in 6 of 14 node faults, and a restart took 28 to 52 s.
All runs here are on an otherwise idle guest with 32 vCPUs, mostly with two clusters or four single nodes side by side.
Unless a row says otherwise, a figure is one run.

## The cause

Temporary instrumentation recorded each slow page, each node's logged, merged and served snapshot every 20 ms, and for
each second the CPU and run-queue time of every thread, the resident memory, the safepoints and the deoptimizations.

The guess was that reads wait for a `min_snapshot` on a node that lacks a log entry, or whose subscription is stuck on
the failed node. It was wrong. In the slowest seconds of 7 drills, the log of a node that took traffic was at most 80 ms
behind, no safepoint took over 40 ms, and no allocation stalled. But in each of them one node used 3.5 to 4 of its 4
cores, and its four event loops together waited 1 to 3 s per second in the run queue. Three things took the cores:

| cause | evidence | page p99, ms |
| --- | --- | --- |
| A resumed node was ready as soon as it was under 10 s stale | It took traffic 8 s behind, while it merged and applied its backlog and forwarded reads | 927 |
| A cold JVM | Event loops at 1.1 cores against 0.55 on the peers, scans at 0.65 against 0.15, C2 at 0.5 | 160 to 323 |
| The survivors rebuild buckets after 10 s, and the heap grows | 500 MB/s of new resident memory and 2.4 cores in the kernel: this guest supplies untouched pages slowly | 271 |

`pause-leader` is not special: four in a row on warm nodes gave 27 to 50 ms during the fault. The 271 ms came after two
kill drills, on a survivor that had just restarted.

## Changes

- **Readiness has hysteresis.** A node that was removed or over 10 s stale is ready again only within 1 s of the newest
  snapshot. Page p99 in the 5 s after a pause or partition went from 21 to 927 ms (7 runs) to 4 to 24 ms (10 runs). The
  same builds also made queries, applies and the key index cheaper, so this is not the change's gain by itself. With the
  old limit, the simulation's stricter check fails at seed 41.
- **A node without its shards refuses reads at once.** After `kill-all`, each read had retried for 900 ms, and then all
  were forwarded to the first restored node. Refusing 6,700 reads/s still takes 0.6 to 0.8 cores of a cold JVM, but the
  retry timer's 0.2 cores and the forwarding are gone. Not measured by itself.
- **A restore applies batches of 64 snapshots to groups of shards in parallel.** With the new key index, the replay on
  one thread was the last step to end, 4 to 10 s after the merge. One node: 14.2 to 15.7 s before (4 runs), 12.1 s
  after. All nodes: 23.0 s before (2 runs), 19.9 s after. A restart now keeps all four cores busy: about 3 s until the
  node listens, then a quarter each for C2 and the replay, and the rest for merging and loading checkpoints.

A checkpoint at the newest snapshot would remove the replay, but retained snapshots would then be unreadable for some
time after the node is ready. It was not built.

## Collectors

One node of 4 cores, 60,000 queries/s and 58,000 events/s for 30 s, in two rounds of four. The host was contended, so
compare within a round, and read the latencies as noisy.

| round | collector | CPU per tile, us | tile p99.9, ms | longest safepoint, ms | resident GB |
| --- | --- | --- | --- | --- | --- |
| 1 | ZGC | 57.3 | 338 | 12 | 3.5 |
| 1 | G1, huge pages | 55.5 | 117 | 25 | 3.0 |
| 1 | Parallel, huge pages | 54.1 | 148 | 45 | 4.0 |
| 1 | Generational Shenandoah, huge pages | 62.0 | 536 | 9 | 8.8 |
| 2 | ZGC, compact headers | 56.2 | 72 | 6 | 3.5 |
| 2 | G1 | 53.7 | 86 | 27 | 3.0 |
| 2 | G1, huge pages, compact headers | 52.8 | 74 | 32 | 2.9 |
| 2 | Generational Shenandoah, huge pages, compact headers | 59.0 | 365 | 8 | 8.2 |

G1 and Parallel save 3% to 6% of the CPU, but their pauses alone exceed the 20 ms that tile p99.9 may take, so ZGC
stays. Huge pages and compact headers together gained under 2%, which is within the noise; they stay off.

## Scheduling

Slow seconds near saturation coincide with packing and shard checkpoints, although both run at nice 10. The variants
were applied from outside the process to one node of 4 cores. Page p99 in ms over 40 s, one figure for each run:

| variant | 65,000 queries/s | 80,000 queries/s |
| --- | --- | --- |
| Background threads at nice 10 (kept) | 64, 16 | 300, 163, 160 |
| Background threads at `SCHED_IDLE` | 31, 13 | 1,041, 393, 45 |
| Background threads at nice 19, C2 and old collections at nice 10, short slices for event loops | 712, 38 | |
| Event loops, apply, log and transport at nice -6 | 588, 70 | |
| One event loop pinned to each core | | 132, 288, 120 |
| Pinned, with C2 at nice 10 and the collector at nice 5 | | 287, 97, 180 |

`SCHED_IDLE` looked like a gain at 80% utilization. At 95% it was the worst in two of three rounds, with 1.2 to 1.6 GB
more resident memory. The 712 and the 588 coincide with heap growth on a fresh guest. No variant won consistently.

## Warm-up

The JDK 25 ahead-of-time cache works with ZGC. Trained on 30 s of the standard workload, it had 45 MB. With it, a node
listened after 2.2 to 2.9 s instead of 2.7 to 3.2 s and was ready after 13.1 to 14.9 s instead of 12.1 to 14.3 s, and
page p99 in the next 5 s was 48 to 66 ms instead of 25 to 99 ms. That does not pay for a training run in the build.

A node now [replays a peer's queries](warm-up.md) instead.

## What remains

- **A fault at 140,000 queries/s**, 56% of the 251,000/s that the cluster answered under overload, on a contended host.
  After `kill-leader` the two survivors answered every tile, at page p99 623 ms. The restarted node then needed 4 s to
  compile, and 0.37% of the tiles timed out. In a following `pause-follower`, 2.3% were unanswered.
- **Fixed costs per commit.** From 50 to 288 commits/s at the same event rate, a node goes from 0.9 to 1.65 cores:
  transport 0.04 to 0.17, apply 0.13 to 0.26, the log threads 0.02 to 0.09. Tile latency does not rise. Nothing was changed.
- **Checkpoints and expiry** need no change at 20,000 queries/s: over 90 s with both, tile p99 was 3.4 ms and p99.9 14 ms.

## Runs at f527c77

Three rounds with `--warm-up 20s --duration 20s`, two clusters side by side on 16 vCPUs each; the overload drills and the
run at 145,000 queries/s had all 32. Each cell lists rounds 1, 2 and 3. In every run that finished, the sampled answers
and the final state equalled the model and `verify` was clean. No tile was unanswered in the first two tables.

The guest's vCPUs waited for the host for 129, 23 and 4 s in total during the kill and pause drills (round 1: also the
partition and lake drills), and for 2, 25 and 14 s during `empty-disk` (rounds 2 and 3: also the partition and lake drills).

| drill | page p99, ms | commit gap, s | visibility gap, s | ready, s | page p99 after, ms |
| --- | --- | --- | --- | --- | --- |
| `kill-leader` | 23.9, 5.4, 18.5 | 1.02, 1.15, 1.06 | 1.03, 1.15, 1.06 | 12.7, 11.7, 11.0 | 78.9, 101.3, 42.9 |
| `kill-follower` | 7.1, 6.2, 3.9 | 0.40, 0.36, 0.36 | 0.44, 0.39, 0.39 | 12.1, 10.2, 9.2 | 147.2, 70.9, 13.1 |
| `pause-leader` | 13.3, 5.6, 6.5 | 0.98, 1.16, 1.10 | 0.93, 1.16, 1.10 | 2.8, 2.7, 2.3 | 3.8, 3.6, 3.8 |
| `pause-follower` | 4.2, 9.8, 3.8 | 0.38, 0.39, 0.40 | 0.42, 0.42, 0.43 | 2.5, 2.8, 1.8 | 4.2, 4.6, 3.8 |
| `partition-leader` | 5.5, 5.7, 63.7 | 1.03, 1.12, 1.08 | 1.03, 1.14, 1.09 | 1.9, 2.1, 1.8 | 10.9, 7.1, 5.8 |
| `partition-follower` | 6.3, 6.4, 4.5 | 0.37, 0.41, 0.36 | 0.41, 0.44, 0.38 | 0.6, 0.8, 1.0 | 5.3, 4.5, 4.8 |
| `empty-disk`, 100M keys | 4.1, 6.3, 4.4 (tile: 3.5, 4.4, 3.4) | 0.42, 0.44, 0.59 | 0.46, 0.43, 0.59 | 14.1, 14.8, 16.2 | 13.4, 38.7, 7.4 |
| `kill-all` | | 4.54, 5.18, 4.31 | 13.76, 15.71, 14.31 | 15.4, 16.8, 16.5 | 88.8, 75.7, 174.3 |

| drill | page p99, ms | `staleness_ms` | commits resume, s | backlog visible, s | page p99 after, ms |
| --- | --- | --- | --- | --- | --- |
| `lake-unreachable` | 10.8, 11.9, 8.0 | 20070, 20061, 20016 | 0.0, 0.1, 0.0 | 1.5, 1.4, 1.2 | 35.6, 8.1, 8.0 |
| `lake-full` | 13.6, 10.3, 18.2 | 24, 19, 81 | 0.0, 0.0, 0.1 | 1.4, 1.7, 1.7 | 8.7, 18.1, 10.1 |

`kill-leader` at 145,000 queries/s ran once and missed: page p99 was 494 ms with every tile answered, the gaps were 1.13
and 1.16 s, and the node was ready in 10.7 s. In the next 5 s, page p99 was 1,992 ms and 0.007% of the tiles were unanswered.

| drill | connections | answered or acknowledged per second | unanswered tiles | refusals | peak memory, GiB | page p99 10 s later, ms | vCPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `query-overload` | 19,000 | 257,346 | 52.1% | 0 | 3.8 to 4.0 | 2.8 | 13 |
| `query-overload` | 6,000 | 227,327 | 57.8% | 0 | 3.9 to 3.9 | 3.2 | 66 |
| `query-overload` | 17,000 | 264,808 | 50.7% | 0 | 3.9 to 4.0 | 2.5 | 7 |
| `query-overload`, 2 cores a node | 17,000 | 112,315 | 79.1% | 49,377 tiles, 65 writes | 3.3 to 3.3 | 9.8 | 1 |
| `ingest-burst` | 6,000 | 585,047 | 0, page p99 212 ms | 49,520 writes | 3.9 to 5.5 | 3.1 | 66 |
| `ingest-burst` | 6,000 | 625,581 | 0, page p99 294 ms | 57,109 writes | 3.8 to 5.9 | 4.7 | 67 |

The plan was 75,000 connections, so that a node's own queue would pass 100 ms. The hard limit of 20,000 open files could
not be raised. Halving the cores lengthens the queue too, and that run did refuse tiles.

Idle connections cost little. In the second 10 s of the warm-up, page p99 was 3.0 to 3.1 ms with 17,000 to 19,000
connections and 3.3 to 3.4 ms with 6,000, and peak memory was 3.8 to 3.9 GiB with either.

Three runs of `ingest-burst`, two with 19,000 connections and one with 17,000, ended with a stack trace in the generator and
without the final checks. The last two had "Too many open files" and failed in reading a node's memory from `/proc`; the
first one's message was not kept. The guess that a burst needs only its 2,000 open requests in sockets was wrong. So the
`query-overload` runs with 4 cores and 17,000 or 19,000 connections, which preceded a burst, have no final check either.

## Overload of one node

At 23d33e3, one node of 4 cores with `--history-events 3000000 --event-rate 29000 --connections 15000 --query-rate 200000`, overloaded from its first query.
Each cell has the three 10 s intervals of the warm-up, then the two after it. The final state equalled the model, and `verify` was clean.

| run | 1,000 queries/s answered | refused | send to visible p99, s |
| --- | --- | --- | --- |
| 1 | 57, 104, 121; 136, 140 | 111,000, 49,299, 52,861; 0, 11,726 | 8.7, 15.7, 17.2; 0.7, 0.9 |
| 2 | 71, 113, 126; 145, 133 | 90,037, 39,474, 0; 0, 0 | 8.7, 15.8, 16.6; 0.8, 0.8 |
| 3 | 81, 125, 132; 154, 137 | 14,396, 0, 2,169; 0, 0 | 8.5, 15.7, 15.6; 0.7, 0.9 |

A warm node works through 15,000 connections in about 100 ms, which is the threshold of the refusals, so most of the excess still times out in the client.
The cold node also fell behind on events, and that backlog lasted until the pause after the warm-up.
