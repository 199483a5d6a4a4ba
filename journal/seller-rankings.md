# One ranking for the heap and segments

This continues `top-n.md`, `mapped-rankings.md` and `normalized-tiles.md`.

## The bug

**Found by** an independent tester, with 80 million events of the normalized workload (`large-history.md`).

**Symptom.** No rate of tiles passed. Top products were refused or timed out, and their scans took 4.7 of 12 cores.

**Cause.** There were three rankings: of a shard on the heap, of a shard in segments, and of one seller on the heap. A seller in segments had none, so it read every series that it ever had,
which grow with the history because moved orders keep their products. On the heap, a seller that did not own its shard's leaders did the same.

**Fix.** `SeriesRanking` is the only ranking by bounds. It sees a table as `RankedTerms`, one for each page of each layer and of the heap, and only `RankedSources` tells them apart.

| source | a seller's blocks | its leaders and floor |
| --- | --- | --- |
| A page of a segment | Adjacent in the directory | `RangeTerms` builds them on first use and caches them, so the format is unchanged |
| A page on the heap | `ShardValueIndex` lists them, from the seller's 49th series on | The writer maintains them, from its 49th block in the page on |
| A page of all layers | | `MergedLeaders`, from the third ranking on |

Up to 48 blocks are simply scanned. The rows themselves give the threshold, so ties, NULLs and negative sums need no rule of their own. A budget of 32,768 blocks decides between the event loop and the scan pool.

**Tests.** `EvictedRankingTest` was an expected failure. `RankingCostTest` allows 400 examined blocks for sellers of up to 9,000 series, in six kinds of storage. `TopSeriesTest` compares with a model in all of them.

## Options

Microseconds of processor time for a top 5, from its text to its JSON: `bin/bench-rollup normalized 80000000 30 DIRECTORY`, about 4 layers, with the tiles counted by the seller's rank.
Each row is one run on a busy machine. The last column is a tile that none of these changes affect, and shows the noise.

| design | largest (30% of tiles) | 2 to 30 | to 1,000 | others | mean | a seller's total |
| --- | --- | --- | --- | --- | --- | --- |
| Leaders of each layer, merged by key | 46 | 94 | 90 | 43 | 65 | 29 |
| With overlapped cache misses | 47 | 81 | 85 | 46 | 62 | 35 |
| **With merged leaders**, after 15 s of tiles | 15 | 28 | 60 | 60 | 40 | 38 |
| The same, in the last two rounds of 60 s | 12-14 | 24-27 | 43-47 | 44-50 | 30-34 | 30-35 |
| For comparison, 6 million events on the heap | 9-10 | 13-16 | 17-19 | 12-15 | 12-14 | |

With the first row alone and a new budget for scans, three nodes passed 156,000 tiles/s at 80 million events, in one run.

- **Leaders of each layer** survive an eviction, but a tile reads about ten sources and, by an estimate from the code, 190 dependent cache lines. Overlapping some of those gained about a sixth, relative to the last column.
- **Merged leaders** cost the same for any number of layers, and supply the rows too. They are built from the layers' leaders, not from all blocks, so rebuilding them after each eviction does not depend on the seller's size.
- **Leaders stored for each seller** were not built. They need a new format, and release 4's segments would still need the cache.
- **Unified indexes instead of keys** would identify the terms of layers with less code. All keys of a seller share a hash bucket, so each uncached one is a binary search in each older layer. Not built.

## What it costs

Side by side with the earlier code, on the heap:

| | before | after |
| --- | --- | --- |
| Top products at 6 million events | 13-14 µs | 12-14 µs |
| Top sellers at 6 million events | 51-58 µs | 75-93 µs |
| Top sellers of `rankings standard`; `equal`; `sparse`, one run | 32; 575; 112 µs | 61; 623; 176 µs |
| The apply of 1,740 events, with other changes of that day | 7.4-8.2 ms | 8.0-9.3 ms |

The shared algorithm allocates its state for each shard, and reads leaders' blocks that the heap's own ranking ruled out by their bounds. That is 0.2 µs for the average tile.
The first `ShardValueIndex` was 14% of the apply's samples at 80 million events, half of it to sum its size. It now keeps that sum, and a bit for each series that has bounds.

## What remains

- A rarely read seller, or the first reads after an eviction, cost 45 to 95 µs in segments. They miss the CPU caches in every layer.
- Top sellers in segments take 330 to 480 µs in the scan pool, half of it to read the bounds of 64 shards. That grows with the layers, not with the history.
- Products that no bound tells apart, an ascending order, and a short range of a past page on the heap scan the seller's blocks in the pages of the range.
- At a tag whose pages exceed 8 MiB and are not all local, `Shard.loadPages` still visits all of the seller's series. It fetches what a scan reads, so a ranking that misses another extent becomes that scan. The first version was refused instead, which `EvictedRankingTest` shows.
- An order by `AVG`, `MIN` or `MAX`, rows that sum several series, and tables with failed rows or cells above 2^56 still read all of a seller's series.
