# Tiles, evictions and checkpoints on a large history

## Problem

With 80M events the normalized views have 46M groups, and a heap of 8 GiB holds about half of them. A tile of an evicted table cost 3 to 12 times as much as one on the heap. The evictor chose the largest table whatever its
reads, and only a restart brought a table back. [Rankings](seller-rankings.md) have their own entry.

## Method

`bin/bench-rollup normalized 80000000 HEAP_MB DIRECTORY` checkpoints a history after each million events, which left 237 segments of 1.6 GB, or 3.7 for a shard. It then answers each tile type from its text to its JSON, in one thread and beside the applies.
All figures are processor time on a shared machine at a load average of 60 to 160, where a dependent cache miss takes 350 to 480 ns. Old and new ran side by side, and a range is that of the last three rounds of one run.

| µs a tile | table on the heap | in segments, before | in segments, now | at a tag, before | at a tag, now |
| --- | --- | --- | --- | --- | --- |
| Seller series, 30 days | 6.2 | 18 to 20 | 16 | 136 to 149 | 121 to 142 |
| Seller total, 1 to 365 days | 6.8 | 37 to 41 | 29 to 30 | 107 to 119 | 71 to 83 |
| Ten sellers | 25 | 161 to 183 | 127 to 133 | 639 to 680 | 339 to 352 |
| USD | 5.0 | 17 to 18 | 14 to 15 | 53 to 55 | 43 to 45 |
| Buyers by day | 6.4 | 32 to 35 | 20 to 21 | 182 to 386 | 50 to 59 |
| Buyers of 30 days | 12 | 153 to 166 | 120 to 126 | 284 to 368 | 156 to 172 |
| Order values | 9.6 | 28 to 30 | 24 | 80 to 96 | 54 to 68 |
| Refunds | 17 | 47 to 50 | 41 to 42 | 135 to 141 | 73 to 78 |
| Category series | 9.8 | 12 to 13 | 11 | 81 to 106 | 79 to 91 |
| Regions | 36 | 441 to 485 | 393 to 409 | 607 to 636 | 539 to 597 |
| Marketplace series | 3.0 | 3.6 to 3.8 | 3.0 to 3.1 | 1,807 to 2,092 | 1,768 to 1,982 |

The heap's column is the last round of another run, with `HEAP_MB` 1500; the others have 30, so that even the regions are mapped. A read at a tag is a scan without the result cache, and so rare here that its code and data are cold.
The marketplace reads the combined totals, which a tag does not have.

## Which tables are on the heap

| option | result |
| --- | --- |
| The smallest (before) | At some size the daily revenue, which has 70% of the tiles, is the largest table left and is evicted for good |
| A cache of summed blocks for much-read sellers | Not built. Each eviction would empty it, about twice a minute, and it gains only where a much-read table cannot fit |
| The recent pages of every table | Not built: a fifth of the ranges end on an earlier day, and totals span up to a year |
| **The tables with the most reads for each byte, and evicted ones return** | Chosen. A table that fits has the heap's column above instead of the segments' |

A dense view stops growing with the events, because it has at most one group for each seller and day, so the much-read views fit at any event rate. Without reads the order is by size, as before.

A table is copied back once its reads have cost about as much as the copy, at one read for 64 cells. It must have twice the reads per byte of a table that it displaces, and a shard has at most one copy in 30 s. The copy is paced like other maintenance,
and got 0.02 of a core on a busy node, so its shard is evicted meanwhile only if the heap is full. That rule has no test.
`TableResidencyTest` has these rules. Like an eviction, a copy sends the shard's earlier pins to its checkpoints.

My first version did not catch a corrupt line during the copy, which would have ended the node. `StorageScenarioTest.mappedTableReturnsToTheHeapOnlyOnceItIsRead` now corrupts the files.

## Reads of segments

37% of a tile's samples were loads from the mapped files, one after the other: in each layer a hash bucket, offsets and keys, and in each page of it two or three directory entries and the rows.

- `KeySearch` and `BlockSearch` take each step in all layers and pages together, after one short loop of loads. A window of the directory serves all adjacent series. That gains 12 to 25%.
- A seller's buyers by day are the series without a previous day, which is the first of a large hash bucket. It is tried before a binary search. At a tag the scan decoded all of the seller's previous days, which grew with the history; it now looks up the whole key.

These were measured only together. I expected to come within 4 µs of the heap, and was wrong: the loads fell to 20% of the samples, and the rest is spread over checksums, merging keys and adding blocks, with no line above about 3%.
That work is proportional to layers × pages × series, because amendments give every layer every page. **So an evicted table still costs 2.5 to 5 times the heap's time**, and the regions 11 times, because a mapped table is not read from all shards on an event loop.
A distinct count over a range costs 10 times. It examines a series for each of the seller's previous days, on the heap too, so it still grows with the days of the history, though not with its events.
Closing the gap takes a format with one directory for all pages of a series, or fewer layers, whose merges are already over half of a checkpoint's work.

## Evictions

An evicted table's new overlay needs the changes since the checkpoint. The apply thread copied them, which was 37% of its samples while a serving node loaded its 250 millionth event.
The thread that prepares the eviction now does that, up to 0.75% of the rollups' heap, and the apply thread copies only what arrived meanwhile.

| 64 shards, all tables evicted, 10 s of changes; four alternating rounds | apply thread, ms | its longest shard, ms | preparing thread, ms |
| --- | --- | --- | --- |
| The apply thread copies all | 1,008 to 1,312 | 30 to 37 | 31 to 39 |
| Prepared | 63 to 97 | 1 to 2 | 1,148 to 1,266 |

Measuring the shards visited every array of every page, which was 8% of the apply's samples at 80M. A page now keeps its sizes. That gain was not measured alone.

## A rebuild that doubles the rollups

[This was open](bulk-speed.md#beside-the-peak-load) in release 4. One run each, one after the other on a busy machine; the new build also has the new rankings, which probably account for most of the difference.

```sh
bin/snaproll bench --workload normalized --nodes 1 --history-events 3000000 --node-java-options -Xmx2g \
  --event-rate 15000 --query-rate 6000 --warm-up 30s --duration 10s --bulk rebuild --skip-verify
```

| | the rebuild, s | unanswered tiles | page p99 | send to visible p99, s |
| --- | --- | --- | --- | --- |
| Release 4 | 256 | 14,582 | Unanswered | 60 |
| Now | 130 | 0 | 53 ms | 2.8 |

It was not repeated at the size at which it was found.

## Checkpoints

| history | processor time for a million events, all shards | written | segments for a shard |
| --- | --- | --- | --- |
| 1M to 7M | 1.9 to 3.1 s | 32 to 122 MB | 1 to 2.7 |
| 60M to 80M | 2.3 to 4.9 s | 110 to 320 MB | 3.2 to 3.8 |

The cost grows with the logarithm of the history, as designed, so nothing was changed. Merges are 55% of it, and its profile is flat.

One merge does rewrite a whole shard, and an eviction that needs a new checkpoint waits for it. The rollups have 15% of their heap in reserve, which is about 30 s of the peak, and four threads evict.
By estimate, applies would therefore first wait when four shards of over a gigabyte merge at once. Letting evictions skip large merges would lose the periodic writer's result, because a checkpoint extends only the newest chain.

## The apply

It takes 2.2 µs an event on one replica in this benchmark, at 5 commits a second, and about 3.5 on a node. Its largest lines were cache misses in blocks and page objects, which I attributed to amendments of old days.

I prefetched those objects, the whole block and its new location in staged loops. The stores and bounds fell from 30% of the samples to 19%, the prefetch rose from 17% to 26%, and a snapshot took 37 to 44 ms against 39 to 42. It was not kept.
The heap has no huge pages here, so I infer that page table walks limit the overlap, and that only touching fewer lines would gain.

One negative cell made its page sum all rows of a block for the bound of every accumulator, which was 9% of a node's apply. It now affects only its own accumulator. With such cells in the revenue,
that method fell from 2.4% to 1.6% of the benchmark's apply, which is within the noise of the total. It was not measured on a node.
