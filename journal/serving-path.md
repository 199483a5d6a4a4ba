# From the socket to the shards

The problem: the baseline used 1.8 cores per node for 6,700 tiles/s and a fifth of the peak ingest. A profile at peak
ingest had more samples in the scan pool (marketplace and top-seller tiles, 16% of the traffic) than in the event loops.

## Sharing scans

A scan's answer is now shared for 250 ms, with its JSON, under its own snapshot id.

One run each, at the same time on two slow 8-vCPU guests; one node on 4 vCPUs, 58,000 events/s, 20,000 queries/s offered:
the baseline answered 3,800 to 4,200 tiles/s, and the cache 19,700 to 20,200. Both missed the latency limit. Two more
guests ran the cache with other JVM options and answered only 5,800 to 14,300, so the size of the gain is not established.
Marketplace tiles later left the cache for the combined totals (`rollup-layout.md`); top sellers and pinned reads still use it.

The simulation found that a shared 404 or 410 could reach a caller for whom it was no longer true.

## The collector

Four settings ran in rotation on four 8-vCPU guests, so each ran once on each guest: one node on 4 vCPUs, 20,000 queries/s,
30,000 events/s, 30 s after a 40 s warm-up.

| setting | cores, by guest | page p99 in ms, by guest |
| --- | --- | --- |
| ZGC (kept) | 3.0, 2.9, 3.5, 2.8 | 675, 77, 300, 83 |
| ZGC, `-Xms3g -XX:+AlwaysPreTouch` | 3.3, 2.9, 3.5, 3.0 | over 1% unanswered, 89, over 1% unanswered, over 1% unanswered |
| G1, 10 ms pause goal, huge pages | 3.1, 2.8, 3.4, 2.8 | 390, 95, 285, 137 |
| Generational Shenandoah, huge pages | 3.4, 3.1, 3.5, 2.9 | 1,119, 85, 149, 81 |

The guests differ more than the collectors. Pre-touching made the history load faster on every guest (by 1.0 to 1.5
times), and was expected to help the tail; it came with stalls of 3 to 5 s instead.

## Stalls of one to five seconds

Most 30 s runs had one stall while a quarter of the CPU was idle. The first guesses were the first checkpoint and the JVM's
mapped statistics file. The GC log showed no allocation stall, but the kernel's figures did: during the stall shared memory
grew by 400 MB and the node's time was system time. ZGC lets the heap grow to its maximum before it collects, request
threads commit the new pages themselves, and these guests supply untouched memory at about 200 MB/s. The live data was 600 MB.
The same growth, more than the JIT, caused the 20 to 30 s collapse after a start.

`-XX:ZCollectionIntervalMinor=2` collects the young generation every 2 s. Both settings ran once on each of three guests, in
alternating order, with the load above for 40 s:

| | heap committed, GB | page p99, ms | cores | history load, s |
| --- | --- | --- | --- | --- |
| before | 7.1, 5.8, 6.8 | over 1% unanswered, 1,717, 859 | 3.1, 2.7, 2.7 | 17.1, 18.1, 22.3 |
| with the interval (kept) | 2.7, 2.3, 2.8 | 156, 70, 15 | 3.0, 3.1, 2.5 | 13.5, 14.9, 9.0 |

## Background priority

Flushes, compaction, packing, checkpoints and restores run at nice 10. Five alternating pairs on three guests, before the
stalls were understood, gave these page p99s without and with it: 200 and 176, 707 and 108, 1,930 and 38, 1,338 and 1,133,
1,839 and 1,307 ms. It won every pair, but heap growth dominates the figures, so its own gain is not established.

## When a lagging node forwards its reads

1. Forward whenever the local shards are over 1 s stale. When all nodes are short of CPU they all lag, every tile takes the
   coordinator's slower path, and the node that lags least gets everyone's traffic.
2. Forward only to a peer that is at most 500 ms stale. Wrong: under the history checker, on an oversubscribed machine, a
   node went on answering from snapshots over 10 s old. Backpressure bounds only the lag of the best replica.
3. Forward to a peer that is at most half as stale, and to the best one once the local shards are 5 s stale. Kept.

## Exports

Netty's `ChunkedWriteHandler` keeps formatting while the socket accepts data, so a fast client could hold an event loop
for a whole export. Each chunk is now a scheduled task. This was found by reading, and its effect was not measured.

## From 44,000 to 100,000 tiles/s on a node

The start: one node on 4 vCPUs of a busy 32-vCPU guest, saturated at 40,000 to 44,000 queries/s. A tile cost 43 to 48 µs in the event
loops: `writev` 16, `recv` 3, execution 10, JSON 6 to 8, Netty 6, parsing 1. Uncached top-seller scans added 0.5 cores, and the write path 1.4.

### Roofline

At 100,000 tiles/s a node has 40 µs for each, background work included. The guest has no hardware counters, so costs are CPU time, not cycles;
1 µs is 2,600 cycles at the nominal clock.

| part | floor | why |
| --- | --- | --- |
| System calls | 2 and a share of one `epoll_wait` | One `recv` and one `send`; without pipelining nothing can be batched on a connection. |
| Kernel | 11 to 13 µs | On loopback the sender also runs the receiver's TCP input. A fixed-body Netty server pays the same. |
| Netty | 3 to 4 µs | Mostly cache misses on the dozen objects of a connection, when 2,000 connections take turns. |
| Execution | About 2 µs | Five or six dependent cache misses from a seller's id to its cells. |
| JSON | About 1.5 µs | 54 rows in the mean tile, of which the cache below leaves about half. |

### Each change by itself

Old and new ran at the same time on 3 cores each, with the sides swapped each round, at 25,000 queries/s and 20,000 events/s.
The figure is event-loop CPU for each tile, so it includes sleeping and waking, which a saturated node does not pay.

| change | before, µs | after, µs | kept |
| --- | --- | --- | --- |
| `ResultCache`: reuse a popular tile's JSON within its snapshot | 41.4, 41.9, 39.2 | 38.9, 38.7, 34.8 | yes |
| Head and body in one buffer, without Netty's encoder | 37.1, 40.0, 40.1 | 34.8, 36.3, 35.4 | yes |
| io_uring with a buffer ring | 32.1, 33.1, 37.1 | 32.8, 32.7, 37.6 | no |
| No leak detection, and the pooled allocator | 43.1, 43.9, 42.7 | 42.8, 40.9, 42.5 | only the first, 1.8% of the samples |

io_uring is the commit "Serve HTTP on io_uring, for comparison with epoll". Entering the kernel is cheap on this processor; the time is in TCP, which
io_uring does not shorten. Its page p99.9 was also worse in each round: 248, 52 and 284 ms against 21, 43 and 58.

The cache could have reused answers for 250 ms, as scans do. By estimate that raises the share of reused rows only from a half to two thirds, and a
reader without a session token would see an event up to 250 ms later, so an entry is valid for its own snapshot only. A cache for each event loop
would avoid sharing lines between cores, but sees a quarter of the requests in a 20 ms snapshot: by estimate 15% hits for marketplace series, not 45%.

A wrong guess: that the kernel's part was all TCP. A sixth of the event loops' time was the interrupt that woke the generator's threads, which a
remote client would not cause. The generator now polls (`load-generator.md`); that is a change of the harness, and every server gains from it.

Another: that Netty's `IdleStateHandler` was worth removing from the pipeline. With a timer for each connection instead, a saturated node
took 17.8, 17.3 and 17.2 µs for a seller series, against 17.3, 17.4 and 17.6 with the handler. The handler stays.

### A short time slice for the event loops

At low load the tail is the wait for a core that a merge, a parse or a scan holds. One node, 20,000 queries/s and 87,000 events/s; the settings
rotated every 10 s within one run, four times each. The generator's own lag had a p99 of about 2 ms.

| setting | run-queue wait of the loops in 10 s, ms | page p99, ms |
| --- | --- | --- |
| Default | 1,597, 1,022, 1,920, 1,516 | 4.5, 4.9, 7.3, 5.5 |
| `sched_setattr` slice of 100 µs | 804, 779, 928, 539 | 4.0, 5.0, 4.3, 3.1 |
| The same, and `SCHED_BATCH` for all other threads | 462, 726, 752, 776 | 3.9, 5.4, 5.6, 4.1 |

The slice was kept, at 300 µs to limit context switches on a saturated node. A lower priority for scans was rejected without a run: 6% of pages hold
a top-seller tile, so starving scans at high load fails the page p99.

### Scans that delayed point queries

Found by reading, not measured. A local scan that ran for over 80 ms was hedged, so an export was computed on every node. A caller that joined a
running large query formatted up to 1,000,000 rows on its event loop. A page at an old snapshot ran on the event loop, while a single tile at the
newest snapshot, named with `snapshot=`, went through the scan pool.

### Refusing queries

Under twice its capacity a node sent almost no 429. A connection carries one request at a time, so 2,000 connections are at most 20 ms of work, and
the rest waited in the client. A refusal also costs most of what a tile costs, the kernel's part, so refusing early lowers the answered rate.
`LoadShedder` therefore acts only when the node's own queue is long: iterations of over 100 ms. With a threshold of 5 such iterations, a cold JVM at
20,000 queries/s refused 517 tiles in its first 10 s (that they came from the shedder was not confirmed); it is now 20.

### Full replication against partitioned shards

Three nodes of 2 cores, 30,000 queries/s and 20,000 events/s, alternately, 10 s after a 35 s warm-up. Forwarded reads share one connection for each
pair of nodes, and their flushes are batched.

| `--replicas` | CPU of all nodes for each tile, background work included, µs | page p99, ms |
| --- | --- | --- |
| `all` (the default) | 106, 124, 116 | 5.3, 12.4, 9.1 |
| 1 | 180, 176, 175 | over 1% unanswered, 1,308, 1,326 |

A forwarded tile pays for two more messages, a second parse and two thread hand-offs, and a marketplace tile loses the combined totals and reads 64 shards
on three nodes. That outweighs applying a third of the changes. Partitioning is for rollups that do not fit one machine.

### What is left

Saturated at 90,000 to 100,000 tiles/s, a tile costs 29 to 32 µs in the event loops: kernel 45%, execution 20%, Netty 13%, JSON 9%, URL parsing 5%, the cache 2%.
Outside the kernel no method has over 4%. It allocates 7 KB. The JIT takes 0.15 cores for the first minute, and the node has half its capacity for the first 10 s.
