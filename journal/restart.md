# A restart, and the tail behind a load balancer

Everything here is the production workload (24M groups, TLS, tokens, MinIO, 20 pins) with 87,000 events/s. "Machines" are three virtual
machines of 4 cores at 20,000 tiles/s; a tunnel takes half a core of each, and the host up to a tenth of their busy time. "The box" is one idle guest
with 32 vCPUs. A figure is one run unless several are listed. Other work changed the builds between rows, so only rows of one table compare well.

## Problem

On the machines, a leader that was killed and started 3 s later was current after 38 s and ready after 42 s. After a restart of all, tiles failed
for 54 s. A cluster that had served no query failed 38,000 tiles in its first 8 s, 6% of those of 30 s.

## Profile and roofline

Processor seconds by thread, until the node was ready:

| work | before | with mapped shards and the class archive | bound |
| --- | --- | --- | --- |
| Launcher, with a checkout's source digest | 0.06 | 0.06 | |
| Main thread: classes, S3 client, TLS, DDL, log | 4.3, over 6.3 s | 1.5 and the preloading threads, over 2.6 s | About 1 s of serial initialization and requests |
| Reading the shards | 18.2 | 3.4 | Under 1: checksums of at most 750 MB |
| Reading and merging missed events | 24.5 | 7.4 | 3: 13 s of events, at a warm node's 0.22 cores |
| Replaying changes | 4.1 | 1.5 | About the same |
| C1 and C2 | Over 30 | 19, and continuing | |

The first column had tiles on the other nodes and the second had none. Without compilation a restart needs about 7 processor seconds, so 3 s on 4 cores. But C2 needs
40 to 50 s before a node is at full speed, and until then code takes about three times as long. Four cores supply 20 s in 5 s, and 40 s in 10 s.
**Current answers in 5 s and full speed in 10 s are out of reach while compiled code does not survive a restart.**

## Attempts at the restart

One machine, down for 3 s, with events and no tiles. Seconds from the process's start:

| build | listening | shards current | buckets current |
| --- | --- | --- | --- |
| Before (with tiles) | 6.3 | 38.2 | 37.4 |
| Shards mapped first and copied later; lake, certificates, DDL parser and JSON initialized in parallel; a small initial heap | 3.6 | | |
| The same with a class data sharing archive (**chosen**) | 2.5 | 7.0 | 8.3 |
| That, with the merge's replay at low priority | 2.4 | 6.5 | 10.2 |
| That, with C1 only, as a bound | 2.0 | 5.8 | 6.5 |
| JDK 25's AOT cache with method profiles, trained on the same restart, instead of the archive | 3.0 | 9.7 | 11.2 |

- The copy to the heap took 18 s on eight cold threads and under 5 s on one, later. Contention on the profiling counters is the likely reason; it was not confirmed.
- At low priority that copy took up to 100 s under load: rankings over mapped tables took the processors from it. It now has normal priority.
- The archive gains a second before listening, and did not make the node ready sooner (15.0 s against 14.3 s). It needs no training run: the node archives the classes that it has loaded. The AOT cache needs a process that exits cleanly.
- ZGC allocates the initial heap first: 0.7 to 1.3 s for 2 GiB on a busy machine.
- Verifying segments in a copied array instead of mapped memory showed no gain (3 to 9 s against 2 to 3 s, with downloads in either), and was dropped.

An empty node with 1 GiB, four alternating runs on a shared machine: ready in 2.6 to 3.4 s with 5.4 to 7.2 processor seconds before, and in 2.1 to 2.4 s with 5.3 to 6.0 now.
Listing the loaded classes added 4%, so small heaps go without.

## Warm-up

A peer's sample is empty in a cold cluster, and was replayed without TLS or sellers' tokens. Queries now come from the schema, and a lake's size decides
whether they are needed. Listing keys for them was a scan of 3 to 5 s on a cold node, so a ranking finds them instead.

A cluster that had served no query then failed no tile in three runs. Its first 5 to 7 s had page p99 up to 1.5 s, nearly all of it the cold generator's own lag.

Before readiness the warm-up is weak. In its 7 s it answers 19,000 requests on an idle cluster, but 200 to 9,000 beside a replay or the producers' backlog, and
in each of the last four restarts of all nodes, one timed out before its first tile. A longer one would prolong an outage.

## HAProxy

| configuration | result |
| --- | --- |
| HTTP/1.1 to the nodes, 500 connections each, checks of 0.4 s | A burst opens 500 TLS connections, the checks time out, and the nodes are dropped in turn. |
| 200 connections | Worse. On the box at 80,000 tiles/s, one pause filled HAProxy's queue, which never drained: 8.3 of its 10 cores, and 6% to 28% failed in every later drill. |
| HTTP/2 | Survivors stay under 110 ms on the machines after 2 s, but the returning node raises page p99 to between 100 and 650 ms for 25 s. |
| **HTTP/2, no limit, checks of 1 s, a slow start of 15 s** | Chosen; see below. 5 cores at 60,000 tiles/s. 80,000 was not tried again. |

While no node was ready, the fallback sent all traffic to restoring nodes. C2 then got a quarter of a core, and the leadership moved five times. Letting only the writes through
still cost 3 to 5 processor seconds for refusing them. `/health/live` therefore names the phase.

HAProxy 2.6's checks over HTTP/2 timed out on loopback but not between machines, while its requests worked. The cause was not found; checks use HTTP/1.1.

## Results

The targets are 0.01% failed tiles, page p99 of 100 ms and 3 s to visibility, at half of the highest passing rate. That rate was not searched for.

The box at 60,000 tiles/s, one run, until 10 s after readiness. 46,379 sampled answers and the final state equalled the model.

| drill | failed | page p99, ms | worst second | visible, s | current, s | ready, s |
| --- | --- | --- | --- | --- | --- | --- |
| `pause-leader` | 0 | 18 | 1,501 | 1.8 | 0.6 | 2.9 |
| `slow-leader` | 0 | 22 | 97 | 2.2 | 0.1 | 0.1 |
| `kill-leader` | 0 | 21 | 78 | 1.8 | **9.5** | **16.5** |
| `analysts` | 0 | **336** | 933 | 2.0 | | |
| `lake-unreachable` | 0 | 216 | 865 | 15.4 | 0.6 | 1.5 |
| `restart-all` | **157,365 after readiness** | | | 23.0 | **15.8** | 16.0 |

With analysts, the three seconds of the large commit and of the flood's 512 handshakes had 196 to 933 ms, and the other nine 41 to 92 ms. That miss has no profile. No export finished in those 11 s.

The machines, 55 s from each fault, one fault a minute. Release 1 ran at the same time on other machines of that size, with HTTP/1.1 behind the same configuration, which
has no connection limit and so suits it badly. Its history loaded at half the rate, so those machines may also have been slower.

| fault | failed | page p99, ms | visible, s | current, s | ready, s | release 1 |
| --- | --- | --- | --- | --- | --- | --- |
| Leader paused | 0, 0.054%, 0 | 49, 968, 100 | 2.0, 6.8, 2.3 | | | 37% failed; visible in 57 s |
| Leader slowed | 0, 0, 0 | 58, 35, 65 | 1.3, 3.5, 3.4 | | | None failed; 283 ms; 6.2 s |
| Leader killed | 0, 0, 0 | 77, 233, 194 | 2.2, 3.4, 3.8 | 14.9, 9.4, 19.5 | 22, 17, 28 | 18% failed, and 38% in the next minute; current in 41 s |
| Follower wiped | 0, 0, 0 | 116, 119, 80 | 2.4, 3.5, 2.9 | 17.6, 22.4, 18.5 | 63, 73, over 48 | |

Release 1 has one round: it did not recover between the faults of the second, and its producer gave up after 2 minutes.

A wiped node's shards and warm-up were done within 30 s, so it presumably waits for its key buckets. The second and third pauses therefore left one ready node.

All nodes killed and started again within 2 s. Seconds are from the kill, and a run offers 1,140,000 tiles:

| | commit gap | all current | first ready | last failed tile | failed tiles | of those, after readiness |
| --- | --- | --- | --- | --- | --- | --- |
| Now | 18.4, 13.7, 14.5 | 17.3, 12.7, 13.3 | 23, 18, 21 | 40, 46, over 57 | 531,000, 615,000, 611,000 | 69,000, 237,000, 178,000 |
| Release 1 | | | 29 | Over 58 | 870,000, and 110,000 in the next minute | |

Without a fault and once warm, release 1 had page p99 of 142 ms there, and this build 47 to 55 ms.

## Not measured

- The machines' answers were not compared with the model; only the reads at pins were checked to stay the same.
- Release 1 on the box, analysts on the machines (the generator saturated), and `cold-start`.
- Power loss. In the only attempt, the script restarted just one node.
- `cut-off-leader` and `old-tag` at full size. At a tenth of it, on seven cores that already failed tiles without a fault, one run did not finish in 330 s. In
  the other, no tile failed during the 12 s of the cut, but 23% of all did, after it healed. The tag's first read took 265 ms, and the slowest 1.4 s.

## Compiler options for a restart under load

One node of 4 cores on a busy machine, with 24M groups, 27,000 tiles/s over HTTP/2 and 29,000 events/s, was killed and started 1 s later. Tiles reached it only once it was ready;
events came directly, so refusing them took up to 7.7 processor seconds of the HTTP threads. Top 10 on mapped shards was already cheap. One run each, so a second's difference is noise.

| options | current, s | ready, s | warm-up requests | C2 until 8 s after readiness, processor seconds | tiles/s answered then |
| --- | --- | --- | --- | --- | --- |
| None | 10.9 | 19.6 | 0: its discovery timed out | 23.4 | 14,000 |
| None, with a compilation log | 11.6 | 18.9 | 497 | 24.7 | 8,000 |
| C1 only, as a bound | 7.1 | 14.1 | 13,897 | 0 | 14,000 |
| No C2 for the AWS SDK, Jackson databind, Parquet metadata, streams, regular expressions and class loading | 10.4 | 17.3 | 2,491 | 23.0 | 31,000, and 5,500 refused |
| `InlineSmallCode=1000`, `FreqInlineSize=120`, `MaxInlineLevel=9` | 10.0 | 18.1 | 4,466 | 22.5 | 26,000, and 4,400 refused |
| `Tier3DelayOn=1`, `Tier3DelayOff=0` | 14.3 | 21.4 | 483 | 24.6 | 5,000 |

Until the first run was current, C2 took 9.8 processor seconds, HTTP 6.1, reading checkpoints 4.3, C1 3.4, the main thread 2.6, store requests 2.4, the merge 2.3 and
replaying changes 2.2. In another run's profile, half of the checkpoint reads were checksums. Without the compilers and HTTP that is 14 s, or 3.5 s on 4 cores.

C2 got about 0.9 cores throughout every run, and the warm-up sent too few requests to reach its threshold of 5,000 calls. The directives and the inlining limits each
ended the timeouts within 8 s, but tiles were still refused. **Neither was adopted**, because their cost to a warm node was not measured. Next to try: both together, more compiler
threads, and a warm-up with more than four open requests that ends by its throughput.

## Compiler options with all nodes restarting

`restart-all` six times in one run of the production workload (`--days 30 --history-events 500000`) at 80,000 tiles/s, on the box, whose vCPUs waited 119 s. Seconds are from the kill. Each row is one restart.

| options | first tiles | last refusal | unanswered after readiness |
| --- | --- | --- | --- |
| None | 13 | 26 | 505,000 |
| No C2 for the AWS SDK, Jackson databind, XML, time formats and class loading | 11 | 22 | 490,000 |
| That, with `InlineSmallCode=1000`, `FreqInlineSize=120` and `MaxInlineLevel=9` | 11 | 19 | 301,000 |
| The first, with `CICompilerCount=6` | 12 | 23 | 383,000 |
| A sixteenth as many tables copied before the first answer | 11 | 27 | 808,000 |
| C1 only, as a bound | 11 | 21 | 278,000 |

Those libraries are about half of C2's time in a node's first 25 s, by its compilation log. But two later runs without options had 10 to 11 s, 21 to 22 s and 465,000 to 565,000, so only the inlining limits stand out.
**None was adopted:** the runs that were to measure their cost to a warm node were lost to the host's load.

Where the 10 to 11 s go, without options:

| until | s | processor seconds of one node, until the first tiles |
| --- | --- | --- |
| The killed processes have ended, and the new JVM runs | 2.2 to 2.3 | |
| The node listens | 5.6 to 6.3 | Main thread 2.2 to 2.7, preloading about 1 |
| Its shards are restored | 9.5 to 11.8 | Checkpoints 3.0 to 5.2, store requests 1.7 to 2.4, reading events 1.5 to 2.8; C2 6.9 to 7.7 and C1 2.5 throughout |

Even C1 alone gives no earlier tile, so the compilers prolong the overload but not the outage. 6 s would need a start in 2 s and a restore in 2 s. Untried: an AOT cache with this build, loading shards before
the node is assembled, and fetching peers' segments more often than every 30 s.

## The normalized workload

87,000 events/s and 20,000 tiles/s on the box, one run each; [failures.md](../docs/failures.md) has the figures. No tile failed, and the misses are these:

- The slowest request is visible after 2.8 to 3.8 s. Where the series was kept, that is in the first 4 s, with the commit of 200,000 rows. It was not profiled.
- A killed leader was current after 29 s and had its buckets after 60 s; the backfill's wiped follower after 13 and 56 s. Their replays yield to tiles. Nothing was tried.
- A leader that resumes now [waits for a challenge](store-identity.md#a-clone-that-is-taken-during-a-pause). It was current after 0.8 s, against 0.6 s on the production workload before.
- Time limits ended `five-faults` and `restart-all` before their results, and `wipe-in-restatement` did not start. In the cut `restart-all`, one node logged `Stopping the node: null`. Its stack trace was not kept,
  so it is unknown whether the restart or the benchmark's shutdown caused it. A kill and two restarts of all nodes on a smaller lake did not repeat it.

On a busy machine, with 20,000 events/s and 3,000 tiles/s, `restart-all`, `wipe-in-backfill`, `wipe-in-restatement` and `five-faults` ran in turn. No sampled answer differed, the drills' view equalled the revenue, and so did the final state the model.
With only 6 s between the five faults, a pause met a node that was still restoring: commits stopped for 7 s, and 1.8% of the tiles failed, before [HAProxy's checks were changed](seller-flood.md#healthy-nodes-were-marked-down).
