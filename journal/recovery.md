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

A self-warm-up before readiness was not built. At 20,000 queries/s a restarted node stays under 100 ms without it. It
would matter at high rates, and would need representative queries for any schema.

## What remains

- **A fault at 140,000 queries/s**, 56% of the 251,000/s that the cluster answered under overload, on a contended host.
  After `kill-leader` the two survivors answered every tile, at page p99 623 ms. The restarted node then needed 4 s to
  compile, and 0.37% of the tiles timed out. In a following `pause-follower`, 2.3% were unanswered.
- **Fixed costs per commit.** From 50 to 288 commits/s at the same event rate, a node goes from 0.9 to 1.65 cores:
  transport 0.04 to 0.17, apply 0.13 to 0.26, the log threads 0.02 to 0.09. Tile latency does not rise. Nothing was changed.
- **Checkpoints and expiry** need no change at 20,000 queries/s: over 90 s with both, tile p99 was 3.4 ms and p99.9 14 ms.
