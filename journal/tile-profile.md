# What keeps three nodes below 250,000 normalized tiles a second

This continues [normalized-tiles.md](normalized-tiles.md). The resulting rates are in [the third table](normalized-time.md#the-third-table). **The goal is missed, and no change here comes near it.**

**Question for one borrowed machine of 32 cores.** The development machine had a load average of 50 to 240, so its nodes were overloaded at any useful rate, and their profiles showed the overload.
On idle cores, where does a tile's time go at full size, what ends a step, do the JVM's options matter, and is the standard workload slower than in release 3?

The guest's speed changed by a quarter within minutes, and the host took up to 7% of its time. Only jobs that ran side by side compare closely.

## Profile and roofline

Shares of the event loops' samples from async-profiler, one run of 12 s each. The normalized node was one of three, saturated at 158,000 tiles/s, without the second change below. The standard one was alone, at 60,000.

| part | normalized, % | µs | standard, % | µs | floor, µs |
| --- | --- | --- | --- | --- | --- |
| `send` | 29 | 10.6 | 35 | 11.2 | 10.6; on loopback it includes the receiver's TCP input |
| `recv` | 8 | 3.1 | 7 | 2.2 | 2.2 |
| `epoll_pwait2` | 2 | 0.7 | 6 | 2.0 | 0.7 |
| Parsing the query | 6 | 2.0 | 4 | 1.4 | 0.2 |
| Finding series; half of it for a seller's top products | 11 | 4.2 | 5 | 1.5 | 0.4 with the next row, if all cache misses overlapped |
| Reading and ordering cells | 15 | 5.5 | 11 | 3.5 | |
| Formatting rows, and the result cache | 7 | 2.5 | 8 | 2.6 | 0.7 |
| Top sellers, and waits for `min_snapshot` | 9 | 3.1 | 5 | 1.6 | 0.1 |
| HTTP, Netty and the rest | 13 | 4.6 | 19 | 5.7 | 1 |
| **Event loops** | | **36.3** | | **31.7** | **16** |

The floors above the kernel are the estimates of [tile-cost.md](tile-cost.md) and [http1-cost.md](http1-cost.md). A tile of 24 µs would have to do everything outside the kernel in 10 µs instead of 22, and no method there has much over 4% of the samples.

**Netty's 18.6 µs.** The kernel is 14 of them. The transport is already native, and a tile makes one `recv` and one `send`. There is no flush to batch, because a connection has one request at a time, and [io_uring](serving-path.md#each-change-by-itself) gained nothing.
Only fewer and larger messages lower this floor, which is what HTTP/2 and pages do.

**The same queries take about a third of the time in a loop.** `bin/bench-rollup normalized` parses, executes and formats the mix in about 5 µs a tile, and a node needs 17. The likely cause is that the kernel and the merges evict the shards' objects from the caches; the guests have no counters to confirm it.

| tile | share, % | µs in the loop |
| --- | --- | --- |
| A seller's revenue series; its total | 42; 14 | 3.2; 5.0 |
| A seller's top products | 10 | 15 |
| Marketplace series | 10 | 1.4 |
| Buyers; order values; refunds | 3.75 each | 4.0; 5.4; 7.0 |
| Region totals; a category's series | 2.5 each | 14; 4.5 |
| Top sellers | 0.7 | 36 |

## Each change by itself

That loop, with 200 ms of events and tiles in each snapshot. The variants ran at the same time, in three rounds, at a load average of 100 to 200. Each change affects another line of its output. Times are processor time.

| change | measure | before | after | kept |
| --- | --- | --- | --- | --- |
| A view with few series is a point query over its occupied shards, instead of a scan of all 64 | Region totals, µs | 55, 51, 53 | 15, 14, 15 | Yes |
| A ranking matches a series' dimensions only if its total is high | Top products, µs | 16.5, 15.6, 16.2 | 14.3, 14.2, 15.2 | Yes |
| An expensive point query is cached at its first miss | Region totals, µs; top products did not change | 15, 14, 15 | 12, 12, 13 | No: 0.05 µs for a tile of the mix. It is in 3ab784db. |
| The search for expired undo records starts at the oldest | A release of all shards, ms | 4.3, 4.0, 4.0 | 2.6, 2.7, 2.9 | Yes |
| Change records are ordered by a counting sort instead of linked, and their bytes are prefetched | Apply of a snapshot, ms | 39.0, 37.8, 39.3 | 33.1, 35.1, 35.8 | Yes |

The loop has no cache of scans, which shared a region total for 250 ms, so it overstates the first gain. Side by side as single nodes, in one run without the second change, the event loops and the scan pool fell from 40.5 to about 38 µs a tile, and the apply from 4.0 to 3.5 µs an event.

The first change leaves out views whose shard column is a `BIGINT`, which is taken for an id. Shard checkpoints were profiled and left alone: half of their time merges segments and half writes new ones, and no step dominates either.

## What failed

**Lower priority for the merges.** Steps fail at 80 to 90% utilization, and the guess was that bursts of merges take the event loops' cores. Three single nodes ran side by side at 55,000 tiles/s and 70,000 events/s, with 3.7 to 3.8 of 4 cores busy.
`renice` rotated their merge and parse threads through three values. Cells are the median and range of nine intervals of 10 s.

| nice | page p99, ms | visible p99, ms |
| --- | --- | --- |
| 0 (kept) | 335; 70 to 1,026 | 909; 558 to 2,271 |
| 5 | 186; 56 to 527 | 950; 654 to 2,165 |
| 10 | 166; 62 to 812 | 2,337; 851 to 3,971 |

Pages may gain, but the ranges overlap, and visibility has no room under its limit of 1 s. On three nodes, nice 5 for the apply too gave a page p99 of about 1 s in both of its intervals.

**The JVM's options.** Single nodes side by side, at 50,000 tiles/s and 58,000 events/s, one run:

| | node, µs a tile with the events | event loops, µs | page p99, ms |
| --- | --- | --- | --- |
| ZGC (kept) | 71.6 | 37.7 | 131 |
| ZGC with compact headers | 72.7 | 37.1 | 211 |
| G1 with huge pages and compact headers | 65.0 | 34.0 | 78 |

G1 gained 9%, more than all changes above, and more than in [earlier runs](http1-cost.md#collectors-and-huge-pages). It was [rejected](production-cost.md) for pauses of 10 to 28 ms, and its behaviour on small and full heaps is untested, so one run does not change the default.

**Wrong guess.** I expected the point query to remove the region totals from the profile. They still take a few percent, because 144 series are read and ordered for each miss, and a result is now shared for one snapshot only.

## The standard workload against release 3

Release 3 (0a9004d) alternately with e04fdbae: `bench --start-rate 200000 --duration 10s --warm-up 40s --skip-verify`. Every final state equalled the model.

| run | release 3, tiles/s | µs a tile at 200,000 | new, tiles/s | µs a tile at 200,000 |
| --- | --- | --- | --- | --- |
| 1 | 302,154 | 35.8 | 223,999 | 46.2 |
| 2 | 272,088 | 45.2 | 252,043 | 45.5 |
| 3 | 262,065 | 44.4 | 193,103 | 48.2, in a step that a stall of 650 ms ended |

The guest became slower after the first run, as the same build's 35.8 and 45.2 show. An earlier pair, while it was slower still, gave 155,682 and 174,002, and was then given up.

Two single nodes of each build ran side by side, at 60,000 tiles/s and 58,000 events/s. Release 3 took 47.7 and 47.7 µs a tile, with a page p99 of 27 and 33 ms; the new build took 47.6 and 47.8, with 22 and 29 ms.

**So a tile costs what it did.** But the new build passed less in all three pairs, so a worse tail on three nodes is not ruled out. The stall may be of [the kind below](#stalls); that run had no log to show it. 450,000 tiles/s would need 24 µs a tile with the events.

## Stalls

**A second question for that machine.** Most steps that failed in [the third table](normalized-time.md#the-third-table) had idle cores and a page p99 of 0.4 to 2 s. Is that the JVM: a safepoint, a handshake, or the growth of the heap?

It is the growth, as [once before](serving-path.md#stalls-of-one-to-five-seconds). Three nodes of 115c4f67 held 130,000 tiles/s with `-Xlog:gc,safepoint,handshake,gc+heap=trace`, for 30 s until a timeout. For 20 s no heap grew, and the page p99 was 38 and 30 ms.
Then two nodes committed 298 and 194 MB within 4 s, with safepoints of 127 and 95 ms and handshakes of up to 232 ms. The page p99 of those 10 s was 1,138 ms. The third node neither grew nor paused.

A search with `--node-java-options '-Xmx8g -Xms8g -XX:+AlwaysPreTouch'` followed on the same guest, with the third table's other options. It passed 135,000, which all six runs of that table had failed, and then **151,200**.
Its one failed step, at 156,600, had 5 to 7% idle. No safepoint after the history took 40 ms, and the final state equalled the model. That is one run, on another guest than the table's, and not alternated.

These guests supply untouched memory slowly, and ZGC lets the thread that allocates commit it. A full initial heap delays every start by about 0.4 s a GiB, so it is not the default. A background thread now [touches the heap ahead of its growth](#touching-the-heap-ahead-of-its-growth).

## What was not deleted

| mechanism | gain by itself | measured |
| --- | --- | --- |
| Coarse columns, the third ranking mechanism | A top 10 of 1 to 30 days over equal sellers takes 0.58, 0.58 and 0.54 ms with them, and 4.2, 3.4 and 3.5 ms without. They add 12 to 29% to its apply. The normalized mix gains nothing that shows. The switch did not cover the columns of segments and pins. | Now, side by side: `bin/bench-rollup equal`, with `requestColumns` disabled |
| `SimpleRequestParser`; `RequestBatch`; `DirectSocket` | 0.3 to 2.6; 0.8 to 4.3; 1.2 to 4.3 µs a tile, in each of twelve runs | [Earlier](http1-cost.md#each-change-by-itself) |
| `SimpleJsonParser` | 1.13 µs for a tile in a page, against a noise of 0.4 | [Earlier](production-cost.md) |
| Slices | With `--replicas 2`, 125,000 to 140,000 tiles/s, against 88,000 without those of sellers and 39,000 to 48,000 without those of totals | [Earlier](partitioned-reads.md#each-change-by-itself) |

## Not tried

- Interleaving the cache misses of the up to 32 requests of a batch. Opening tables and loading blocks are about 9% of the event loops.
- Moving connections between event loops, [whose loads differ](#what-else-ends-a-step).
- One table for all shards of a node.

## A third question for a borrowed machine

With heaps that are touched before the run, does the standard workload still pass less than on release 3? And what is the latency of 40,000 subscriptions, which no run on the loaded development machine could give?

Release 3 alternately with 2464ec26: `bench --start-rate 240000 --duration 10s --warm-up 30s --skip-verify --node-java-options '-Xmx8g -Xms8g -XX:+AlwaysPreTouch'`. Every final state equalled the model.

| run | release 3, tiles/s | steal, s | new, tiles/s | steal, s |
| --- | --- | --- | --- | --- |
| 1 | 200,253 | 462 | 186,968 | 359 |
| 2 | 200,253 | 210 | 200,253 | 48 |
| 3 | 223,448 | 17 | 249,600 | 28 |

The medians are equal, and the least disturbed pair favours the new build. The host's noise is larger than any difference, so this neither shows a regression nor excludes a small one. The subscriptions are in [push.md](push.md).

## The last pass

**Question for a borrowed machine.** Which collector and which handling of new memory give the highest rate, and what ends a step while cores are idle?
Two guests answered it, at 6e941dd1 with a prototype of the first change below. They did not run the final code. In every finished run the final state equalled the model.

### Touching the heap ahead of its growth

On Linux, ZGC's heap is a file in memory, and the lowest free offsets are used first. Once 1 GiB is committed, `HeapPrefaulter` reads that file up to half as much again, and at most 2 GiB ahead, at nice 10.
`-XX:-ZUncommit` keeps what was touched. Neither a start nor a small heap pays for it; a large heap takes that much more memory, within `-Xmx`, and never returns it.

Four threads each allocated 100 KB every millisecond, and three times kept 300 MB within 0.75 s, which grew the heap from 1.9 to 2.7 GB. Four JVMs ran side by side on 4 cores each, twice. Times are the threads' processor time.

| | longest allocation, ms | sum of those above 1 ms, ms | sum of all, ms |
| --- | --- | --- | --- |
| Before | 3.7, 3.1, 3.5, 4.6 | 553, 492, 602, 579 | 2,197; 2,131; 2,309; 2,208 |
| With the background thread | 0.7, 0.7, 0.8, 0.7 | 0, 0, 0, 0 | 1,764; 1,640; 1,637; 1,696 |

The same test in elapsed time showed nothing under a load average of 140. At 390 the thread fell behind in two JVMs of three, as it does while a node loads its history.
The first guest supplied new memory at about 110 MB/s, and memory that an earlier run had touched at 1,100 MB/s.

**A higher rate of the cluster is not shown.** For that reason only a guest's first run can stall, and the unchanged build, which ran later, did not.

Rejected without a run: a background thread that allocates arrays to grow the heap. It would first take all free committed pages, and so make every other thread commit.

### Collectors and huge pages, again

Single nodes side by side, at 50,000 tiles/s and 58,000 events/s for 15 s. A profiler ran in the second round. Huge pages came from `MADV_COLLAPSE` on the heap's file. G1 had huge pages, compact headers, a pause goal of 25 ms and a heap that was touched at the start.

| | node, µs a tile with the events | event loops, µs | page p99, ms |
| --- | --- | --- | --- |
| ZGC (kept) | 56.2; 61.4 | 30.8; 33.5 | 18; 42 |
| ZGC with huge pages | 54.8; 60.9 | 30.6; 33.5 | 26; 32 |
| The same, with a young collection every 6 s | 59.9; not run | 30.5 | 36 |
| The same, every 2 s with compact headers | not run; 64.7 | 34.1 | 38 |
| G1 | 54.9; 57.8 | 28.8; 32.2 | 36; 24 |

**Wrong guess.** I expected huge pages to give ZGC most of G1's lead. They gain 1 to 2%, which is within the noise, and can make the kernel compact memory, so the thread uses small pages.

Three nodes, one search each on the second guest, with `--start-rate 176000 --duration 10s --profile`. The host took up to 7% of the nodes' cores, and less in each later run. Failed steps are in parentheses.

| | steps, thousands of tiles/s | idle in the highest passing step | host wait, s |
| --- | --- | --- | --- |
| ZGC, touched ahead | A timeout lost the output | | 277 |
| The same, with merges, parsing and the shared apply at nice 5 | (176), (152), 113, 132, **142**, (147) | 13 to 16% | 184 |
| ZGC, unchanged | (176), 152, 164, **170** | 12 to 15% | 99 |
| G1 | (176), 152, 164, **170** | 26 to 28% | 93 |

**G1 takes 2 to 14% less processor time, and is still not the default.** Without a touched heap, on the loaded development machine, its pauses were 12 to 123 ms, and it committed all 8 GiB.
It also starts no marking by time while young collections run, and a deleted index file keeps its disk space until a marking unmaps it. Both need work, and then the fault drills, for which there was no time.

### What else ends a step

| cause | evidence | done |
| --- | --- | --- |
| The first step caps the search | It failed in all three searches, with 3 to 6% idle, while C2 took 0.3 to 0.4 cores; it took 0.06 to 0.25 in passing steps | Start below the limit, and warm up for 60 s |
| A major collection, about every 20 s on each node | The first two failed steps of the slowest search had 0.45 and 0.53 cores of it, and passing steps at most 0.28 | Halved; see below |
| Uneven event loops | The busiest took 0.71 cores against a mean of 0.46. The generator reuses its most recent connections | Nothing. A slow loop holds its connections longer, which should move requests to others; that step passed |
| Merges on the event loops' cores | Nice 5 gained nothing that shows, [again](#what-failed) | Nothing |

### Changes to the tile path

| change | measure | before | after | kept |
| --- | --- | --- | --- | --- |
| `DimensionColumn` stores numbers without objects. A node had 979,000 of them, and 122,000 instances of the next class | The last six major collections of a node, s | 1.0, 1.2, 1.0, 1.2, 1.8, 1.2 | 0.7, 0.5, 0.6, 0.5, 0.8, 0.6 | Yes |
| | Shards of `bin/bench-rollup normalized`, MB | 615 | 566 | |
| | Its top products; a seller's buyers over 30 days, µs | 18.0; 42 | 15.8; 15 | |
| Recycled rows keep their arrays across views and rankings | Their regrowth was about a fifth of the event loops' allocation | | No gain above the loop's noise of 10% | Yes |
| Rankings narrow 12 series instead of 48, and undo logs are prefetched | Top products, µs | 16.4 | 15.8, within that noise | No |

The loop's variants ran side by side at a load average of 300. The collections are from two single nodes side by side, at 45,000 tiles/s and 50,000 events/s for 60 s, the newer also with the first change and some unrelated commits.
Their event loops took 34.0 and 33.2 µs a tile, and their collectors 2.0 and 1.6. Both missed the limit on visibility, because acknowledgements took up to 4 s on the shared machine.

### Where the time goes

Three nodes held 160,000 tiles/s during 87,000 events/s for 20 s, with a page p99 of 52 ms and a visible p99 of 377 ms. That is one run on the first guest, with huge pages, a profiler on one node, and without the changes to the tile path.

| part | cores of 12 | µs a tile | floor, µs |
| --- | --- | --- | --- |
| `send`, with the receiver's TCP input | 1.79 | 11.2 | 11.2 |
| `recv` and `epoll_pwait2` | 0.71 | 4.4 | 2.9 |
| Parsing the query | 0.30 | 1.9 | 0.2 |
| Finding series; 1.3 µs for top products | 0.46 | 2.9 | 0.4 with the next row |
| Reading and ordering cells | 0.68 | 4.3 | |
| Formatting rows, and the result cache | 0.42 | 2.6 | 0.7 |
| Top sellers | 0.16 | 1.0 | 0.1 |
| HTTP, Netty and the rest | 0.95 | 6.0 | 1 |
| **Event loops** | **5.47** | **34.3** | **16.5** |
| Events | 3.6 | | |
| Collector and compiler | 0.43 | | |
| Idle | 2.4 | | |

With a tenth idle, that allows about 195,000 tiles/s. **250,000 is missed:** it needs a tile of 27 µs, and outside the kernel no method has over 2.3% of the event loops' samples.

## The request path at 80 million events

With [the rankings fixed](large-history.md), three nodes passed 135,200 and 156,088 tiles/s on a shared machine. Their event loops took 36 to 39 µs a tile, and 26 in an overloaded step, whose batches are full.
**Nothing was changed, because no part of the request path is large enough for a gain to show.**

`perf` of one node's event loops at 45,000 tiles/s and 3.6M events, with Flight Recorder running, gave 32 µs a tile. The kernel had 44%, compiled code 49% and the JVM 5%. The largest symbol had 3.7%.

| part of the compiled code at 80M, in two recordings | share, % | µs, of about 20 |
| --- | --- | --- |
| Rankings of one seller | 34; 20 after their last change | 4 |
| Finding and reading series | 23; 33 | 6.5 |
| Formatting rows | 7; 9 | 1.8 |
| Top sellers, which are 0.7% of the tiles | 8; 8 | 1.5 |
| Parsing the query | 6; 7 | 1.4 |
| The result cache | 3; 4 | 0.7 |
| Admission, the envelope and framing | 7; 7 | 1.4 |

Parsing a query and checking its view took 435 to 568 ns in a loop, in six rounds. After a schema change, which adds the lookup of defects, they took 484 to 654 ns, and after a rename, which adds the binding at a snapshot, 616 to 779.

24 µs would need the kernel's 14 and half of today's compiled code. Parsing, formatting, caching and HTTP together are only 5 µs. In the failed steps 4 to 9% of the cores were idle, and the loops waited for a processor 0.8 times as long as they ran.
Fewer event loops, and interleaving the cache misses of a batch, remain untried.
