# Rankings and point reads on segments

This continues `top-n.md` and `rollup-storage.md`. `LayeredRanking` has since become part of the one algorithm of `seller-rankings.md`.

## Problem

A top 10 on a mapped table read every block of its days. That held 456M groups to 3,000 tiles/s. The earlier microbenchmark asked only for the largest
currency and reported a warm median, 4 to 7 ms. `bin/bench-rollup rankings` draws the currency and reports the mean and p99, which were 13 to 18 and 48 to 63 ms.

## Roofline

With 6 layers and 2 pages in each of 64 shards, the bounds are about 2,300 cache lines, and 30 candidates another 1,500. At 100 ns a line, with no overlap, that is 0.4 ms.
0.1 ms needs bounds above the shards. Equal sellers need all 120,000 blocks (12 ms), or columns of 16 bits (0.1 to 0.5 ms).

## Options

| option | verdict |
| --- | --- |
| Leaders and one floor for each page, as on the heap | By arithmetic the floor of 32 dense days, about 450,000 cents, is above the tenth total of any range under 8 days. Not built alone. |
| Summaries of the merged layers, built on demand | Tighter, but every eviction and every pin builds them again, with a key lookup for each series. Not built. |
| **Stored leaders, with floors and maxima for 63 dyadic ranges of slots** | Chosen. They add 1.2% to a dense segment and 3% to one of changes. Writing all 24M groups takes 8.5 s instead of 7.1. |

The floors of the layers add up, and each layer of amendments has one of a whole order. So `LayeredRanking` gives each page a cutoff, and scans those with the highest floor for
their size until the cutoffs are below the threshold. The first threshold is a guess from the shards' bounds, which also serves the heap.
The heap's leaders and the coarse columns remain: one mechanism for all cases was not found.

A point read now resolves a seller with one bucket read in each layer, interpolates in the directory, and keeps the page entries on the heap. These were measured only together.

## Results

Mean CPU time of `mixed` (24M groups), on a busy machine: three runs before and four after, not alternated.

| | pin in memory | base and overlay | within a history | tag |
| --- | --- | --- | --- | --- |
| Top 10, 1 to 30 days, before, ms | 1.5-2.3 | 13-18 | 20-25 | 9.4-15 |
| After | 0.9-1.3 | 0.37-0.55 | 0.8-1.1 | 0.37-0.46 |
| Its p99 | 2.4-3.2 | 1.4-2.5 | 1.4-2.1 | 1.0-1.3 |
| 365 days, before | 3.3-3.7 | 63-205 | 160-273 | 49-140 |
| After | 1.3-2.3 | 1.3-3.5 | 2.8-3.1 | 1.4-1.8 |
| Its p99 | 1.9-3.6 | 2.1-5.0 | 4.2-4.4 | 2.1-2.7 |
| Seller series, before; after, us | | 51-65; 23-41 | 78-88; 34-58 | 42-53; 20-29 |
| Seller total, before; after, us | | 85-108; 38-47 | 105-132; 49-86 | 63-79; 35-40 |

On the heap, 1 to 30 days take 0.08 to 0.10 ms, against 0.09 to 0.13. With 600,000 sellers (`mixed-large`, one run of the first version) base and overlay take 0.77 ms.

In 4 of 10 runs of an earlier version, every mapped read took 30 times as long. `-Xlog:deoptimization=debug` showed a failing loop predicate in `SegmentFile.copyWords` on every call: C2 hoists the range
check of its conditional store, and the new reads of two words fail it. With an index that C2 cannot hoist, four runs had 7 to 9 traps there instead of over 100.
The run with 456M groups was made before this fix.

**3 ms is missed for equal sellers**, which no bound tells apart, and the failed attempt makes some of their cases slower. One run each, in ms, before and after:

| shape, days | heap | pin | base and overlay | tag |
| --- | --- | --- | --- | --- |
| `equal`, 1 to 30 | 1.3; 0.7 | 3.1; 3.3 | 14; 17 | 7.0; 4.0 |
| `equal`, 365 | 3.1; 1.7 | 9.5; 7.9 | 11; 19 | 7.1; 8.8 |
| `sparse`, 1 to 30 | 0.2; 0.2 | 1.8; 1.2 | 5.9; 7.8 | 6.6; 4.0 |
| `sparse`, 365 | 7.9; 8.6 | 15; 15 | 23; 38 | 12; 15 |

Their first rankings on segments, before the columns exist, take over 100 ms.

## Wrong guesses

- Cutoffs just below the threshold are correct, but left so many candidates that `equal` took 113 ms, 69% of it in reading them. A plan with over 64 candidates is now abandoned.
- Small pages were scanned without a limit, in each of three passes. A year of `sparse` took 110 ms.

## Page faults and the restore

An event loop asks `mincore` once in 20 s for each extent that it reads, and leaves the read to the scan threads if a page is absent. That was 0.7% of a node's samples at 456M groups.
A page that is evicted within those 20 s can still block it. One flag for each page of 32 days was rejected: most pages of tiles touch an old one.

The restore's estimate counted each series in every layer. It now counts later layers for a quarter, and abandons a copy that outgrows its share. The run with 600,000 sellers that had shown the problem was not repeated.
