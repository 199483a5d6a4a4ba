# Failure drills

The failure targets are stated under the standard workload, and the fault tests run at low rates and have no speed
thresholds. So `snaproll bench --drills` injects the faults into the benchmark's cluster, where the model checks answers
anyway. `docs/failures.md` defines the drills and the figures. [A later entry](recovery.md) explains the misses
recorded here.

## Choices

- **Clients leave a node 0.5 s before its fault.** The target is about the other nodes, and this needs no statistics for
  each node. The cost: no client request is in flight on the failing node, except in `kill-all`.
- **A partition stalls bytes in a proxy** instead of closing connections, because a close is noticed at once and is
  the easy case. A packet filter would avoid the extra hop, but needs root.
- **Gaps are measured at the client**, between increases of the acknowledged or answered snapshot id. A gap that is still
  open at the end of a phase counts in full.
- **The lake is filled by a file beside it, every 50 ms**, because a failed write frees its temporary file.

## Runs

A guest with 32 vCPUs of an AMD EPYC and 125 GiB; 3 nodes of 4 vCPUs, `-Xmx8g`; 20,000 queries/s, 87,000 events/s, 6M
orders of history, `--warm-up 20s --duration 20s`. Each cluster had a new seed and ran its drills in the order listed,
so later drills see more keys. "Host wait" is the total time for which the vCPUs waited for the host.

| cluster | commit | length, s | host wait, s | page p99 in the last 10 s of warm-up, ms | answers checked | events in `verify` |
| --- | --- | --- | --- | --- | --- | --- |
| A | `4895274` | 376 | 2 | 36 | 81,963 | 33.4M |
| B (proxy) | `4895274` | 227 | 2 | 13 | 48,545 | 28.0M |
| C (tmpfs) | `4895274` | 99 | 1 | 33 | 15,415 | 10.7M |
| D | `6d825a9` | 382 | **254** | 167 | 83,745 | 34.3M |
| E (proxy) | `6d825a9` | 153 | 36 | 8 | 28,515 | 16.1M |
| F | `6d825a9` | 214 | **123** | 20 | 44,780 | 33.2M |
| G (tmpfs) | `6d825a9` | 88 | 0 | 11 | 14,366 | 10.2M |
| H (100M orders) | `6d825a9` | 377 | 1 | 68 | 23,883 | 110.7M |

Every sampled answer and every final group equalled the model, `verify` was clean, and no sample was too stale to check.
D and F ran on a contended host, so they do not show whether the second commit is better or worse than the first.

### One node

No tile was refused or failed, during a fault or after it. Latencies are p99 in ms, and the rest is in seconds.

| cluster | drill | page | tile | commit gap | visibility gap | ready | page after | tile after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | `kill-leader` | 77 | 52 | 1.16 | 1.17 | 31.5 | 102 | 60 |
| A | `kill-follower` | 24 | 14 | 0.09 | 0.16 | 27.6 | 107 | 64 |
| A | `pause-leader` | **1,336** | 1,206 | 1.08 | 1.11 | 5.0 | 96 | 69 |
| A | `pause-follower` | 86 | 55 | 0.07 | 0.15 | 4.9 | 90 | 46 |
| A | `empty-disk` | 14 | 7.8 | 0.12 | 0.11 | 32.9 | 156 | 87 |
| B | `partition-leader` | 141 | 97 | 1.07 | 1.20 | 0.2 | 787 | 722 |
| B | `partition-follower` | **337** | 245 | 0.07 | 0.19 | 0.2 | 19 | 8.6 |
| D | `kill-leader` | **587** | 521 | 1.10 | 1.15 | 32.3 | 368 | 248 |
| D | `kill-follower` | 184 | 120 | 0.18 | 0.61 | 38.0 | 970 | 805 |
| D | `pause-leader` | **490** | 380 | 1.11 | 1.10 | 5.6 | 688 | 590 |
| D | `pause-follower` | 96 | 65 | 0.08 | 0.17 | 11.2 | 185 | 124 |
| D | `pause-leader` | **436** | 289 | 1.01 | 1.02 | 6.5 | 215 | 162 |
| E | `partition-leader` | 71 | 50 | 1.06 | 1.06 | 0.2 | 477 | 418 |
| E | `partition-follower` | 72 | 48 | 0.07 | 0.11 | 0.1 | 160 | 87 |
| E | `partition-follower` | **377** | 239 | 0.22 | 0.79 | 0.2 | 31 | 22 |
| H | `empty-disk` | 38 | 16.6 | 0.18 | 0.18 | 39.1 | 46 | 22 |

### All nodes

The pin and the tag answered as before on every node.

| cluster | commit gap, s | visibility gap, s | all ready, s | backlog visible, s | page p99 after, ms |
| --- | --- | --- | --- | --- | --- |
| A | 16.2 | 26.2 | **37.4** | 42.3 | 30 |
| D | 21.2 | 33.5 | **52.1** | 52.5 | 104 |

### The lake

During each fault no event was acknowledged and every tile was answered. Commits resumed within 0.1 s.

| cluster | drill | page p99, ms | writes with 503 | `staleness_ms` | backlog visible, s | page p99 after, ms |
| --- | --- | --- | --- | --- | --- | --- |
| B | `lake-unreachable` | 28 | 19,638 | 20,153 | 2.3 | 158 |
| F | `lake-unreachable` | 80 | 18,510 | 20,090 | 2.7 | 244 |
| C | `lake-full` | 78 | 18,582 | 49 | 5.5 | 838, and 0.049% unanswered |
| G | `lake-full` | 13 | 19,853 | 101 | 2.3 | 43 |

### Overload

| cluster | offered | queries/s | events/s | unanswered | tiles refused | writes with 429 | peak GiB | 10 s later: unanswered, page p99, visible p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| B | 600,000 queries/s | 78,837 | 86,227 | 85% | 5,528 | 19 | 10.4 | 0, 5.1 ms, 35 ms |
| F | 200,000 queries/s | 96,753 | 86,336 | 46% | 0 | 0 | 5.6 | 0, 6.0 ms, 36 ms |
| B | 1.3M events/s | 17,695 | 246,905 | 7.2% | 17,005 | 7,573 | 10.9 | **2.9%**, inf, 29 s |
| F | 1.3M events/s | 19,784 | 324,201 | 0.036% | 144 | 66,589 | 9.1 | 0, **279 ms**, 32 s |
| F | 1.3M events/s | 19,142 | 201,647 | 0.76% | 1,229 | 35,625 | 10.1 | 0, **83 ms**, 30 s |

In F's bursts, tile p99 was 1.5 and 2.5 s, and the client's backlog was visible about 15 s after the end.

One plain search at `6d825a9` (host wait 30 s) gave **62,500 queries/s**. Page p99 in ms by step: 20,000: 33; 40,000: 26;
80,000: 170; 60,000: 80; 70,000: 105; 65,000: 207; 62,500: 32. The nodes used 2.7 to 3.5 of 4 cores in the failing steps.

## Findings

- **Failover is not the problem.** The gap is the 1 s leader timeout plus at most 0.2 s, in all 7 runs.
- **Page p99 misses 250 ms in 6 of 14 node faults, and no profile explains it yet.** In D and E the generator's lag was
  under 4 ms at p99, so the time is spent in the nodes or the host. One untested guess: sessions move between nodes,
  so a node that falls briefly behind makes reads wait for their `min_snapshot`.
- **A restart takes about 30 s with or without the disk**, and only 39 s at 100M keys, so the key index is not the main
  cost. The guess was replay from the shard checkpoint. `6d825a9` checkpoints every 30 s instead of 60 s and was no
  faster, but on the contended host.
- **A burst made reads fail.** Ingest was held only when the most advanced replica was 2 s behind, and a read waits 1 s
  for its snapshot. `6d825a9` holds it at a smaller lag and refuses before parsing: unanswered tiles fell from 7.2% to
  under 0.8%, in three runs in all.
- **A wrong reading:** the 29 s of visible p99 after a burst was first taken for the server's lag. It runs from the
  intended send time, so it includes the client's retries after 429. Those 2,000 open requests (3.5M events) also keep
  ingest saturated after the burst. The drill was left as it is, and now also reports when they end.
- **Query overload hardly reaches the 429 limit.** Without pipelining, 6,000 connections bound the requests in the
  nodes, and the excess expires in the client. Throughput holds, but this drill does not test the refusal.
- A lake outage logged one warning for each refused write, 14,119 in 20 s. `6d825a9` logs 9.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### What sellers see

The [production workload](../docs/benchmark.md#workload) with 87,000 events/s goes [through HAProxy](../docs/failures.md#drills).
A fault lasts 11 or 12 s, and hits a commit of 200,000 events. [The journal](restart.md) has every run, and release 1's.

Three nodes of 4 cores on one machine with 32 vCPUs of an AMD EPYC, at 60,000 tiles/s. One run, until 10 s after the node is ready:

| fault | failed tiles | page p99, ms | in the worst second | longest send to visible, s |
| --- | --- | --- | --- | --- |
| The leader is killed | 0 | 21 | 78 | 1.8 |
| The leader is paused | 0 | 18 | 1,501 | 1.8 |
| The leader is slowed | 0 | 22 | 97 | 2.2 |
| The lake hangs | 0 | 216 | 865 | 15 |
| Analysts and a flood | 0 | 336 | 933 | 2.0 |

Three virtual machines of 4 cores, at 20,000 tiles/s. Their network takes half a core of each, and their speed varies up to twofold.
Three runs, each of 55 s from the fault:

| fault | failed tiles | page p99, ms | in the worst second | longest send to visible, s |
| --- | --- | --- | --- | --- |
| The leader is killed | 0 | 77 to 233 | 584 to 1,017 | 2.2 to 3.8 |
| The leader is paused | 0 to 0.05% | 49 to 968 | 1,513 to failed | 2.0 to 6.8 |
| The leader is slowed | 0 | 35 to 65 | 138 to 253 | 1.3 to 3.5 |
| A follower loses its disk | 0 | 80 to 119 | 441 to 1,210 | 2.4 to 3.5 |

In the two worse pauses, another node was not yet ready after losing its disk.

**A restart of all nodes under load is an outage.** On the virtual machines, commits resume after 14 to 18 s. No tile is answered until a node is
ready, after 18 to 23 s, and many time out for another 17 to 36 s while the JVMs compile.

### A restart

| phase | what the node does | ends after, on one machine | on the virtual machines |
| --- | --- | --- | --- |
| Start | Maps its classes from `--data-dir`, reads the log and listens. | | 3 s |
| `restoring` | Maps its [segments](rollup-storage.md) and replays the changes since. Its answers are then current. | 9.5 s | 9 to 19 s |
| `warming_up` | Sends itself tiles for 7 s, so that the JVM compiles them, and begins to copy its shards to the heap. It is then ready, once its key buckets have caught up. | 16.5 s | 17 to 28 s |

With an empty disk, a virtual machine is current after 18 to 22 s, and ready after over a minute.

A lake of under 2,000,000 events gets neither the warm-up nor the class archive. When it grows beyond that, each node warms up in the
background for up to 20 s. The archive is written once for each build and `JAVA_OPTS`, about a minute after a start, unless the heap is 1 GiB or less.

### Drills without a load balancer

`--drills` injects faults under the [standard workload](../docs/benchmark.md) at 20,000 queries/s and 87,000 events/s, and describes the
surviving nodes. A wrong answer or a lost event gives exit code 1. The journal has [release 1's results](recovery.md#runs-at-f527c77)
and its [power losses](power-loss.md).

```sh
bin/snaproll bench --warm-up 20s --duration 20s --drills kill-leader,kill-follower,pause-leader,pause-follower,kill-all
bin/snaproll bench --warm-up 20s --duration 20s --drills partition-leader,partition-follower
bin/snaproll bench --warm-up 20s --duration 20s --drills lake-unreachable,query-overload,ingest-burst
bin/snaproll bench --warm-up 20s --duration 20s --drills empty-disk --history-events 100000000

sudo mount -t tmpfs -o size=3g tmpfs /mnt
bin/snaproll bench --warm-up 20s --duration 20s --drills lake-full --lake /mnt/lake
```

A fault lasts for `--duration`; 20 s includes the removal of a silent node after 10 s. The drills need Linux. Most fit
in 16 vCPUs; `ingest-burst` and `query-overload` need more than 4 for the generator.

| drill | fault |
| --- | --- |
| `kill-leader`, `kill-follower` | SIGKILL, then a restart with the same disk. |
| `pause-leader`, `pause-follower` | SIGSTOP, then SIGCONT. |
| `partition-leader`, `partition-follower` | The node's traffic with the other nodes stalls in both directions; it still reaches the lake. In a run with one of these, all cluster traffic passes a TCP proxy. |
| `empty-disk` | SIGKILL of a follower, deletion of its data directory, and an immediate restart. |
| `kill-all` | SIGKILL of every node and an immediate restart. A pin and a tag, both older than the retention, must answer as before on every node. |
| `lake-unreachable` | The lake directory is renamed, so every access fails at once. |
| `lake-full` | A file fills the lake's file system, which must be a tmpfs of at most 16 GiB. |
| `ingest-burst` | 15 times the event requests. The client retries each until it is acknowledged, and skips new ones while 2,000 are open. |
| `query-overload` | `--overload-rate` queries/s over the same connections. |

Clients leave a node 0.5 s before its fault and return when it is ready, so the figures describe the other nodes.
A `|` separates the phases of a line: the fault, the recovery, and the 5 s after it (`--duration` for `empty-disk`).

| reported | meaning |
| --- | --- |
| `unanswered` | Tiles that were refused, failed or timed out. Their latency is `inf`. |
| `commit gap`, `visibility gap` | The longest time in which no newer snapshot was acknowledged, or answered over all sellers. |
| `ready` | From the repair until `/health/ready` is 200 and the node answers at the newest acknowledged snapshot. |
| `backlog visible` | Until no event request older than 1 s is waiting to be acknowledged or visible. |
| `peak memory` | The highest resident memory of any node since its start, before and after the drill. |
