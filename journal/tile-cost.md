# What a tile costs between its text and its JSON

This continues `point-queries.md` and `top-n.md`.

## Problem

A million tiles a second in pages leave about 5 us for a tile's parsing, execution and JSON. They took 11 to 13 in a node.
**The goal is missed: they took 7.9 to 9.8 afterwards**, at 150,000 tiles/s. Single tiles gained nothing that shows.

One page in 17 has a top 10, which sent all its tiles through the coordinator to the scan pool. Every result of a page was
copied to an array of its own, and a range that nobody had asked for in the last 20 ms was formatted from scratch.

## Roofline

For a node with 6,700 tiles in each snapshot, once repeated work is cached. The counts are by arithmetic on the mix.

| part | for each tile | floor, us |
| --- | --- | --- |
| Parsing | 100 bytes | 0.2 |
| Directories and blocks | 19 lines from memory, in batches | 0.4 if 8 misses of 150 ns overlap |
| Digits | 15 rows of 4 integers; one took 7 to 9 ns in a bare loop | 0.5 |
| Copies | 3 KB, twice | 0.2 |
| Top 10 | 1% of 10 us | 0.1 |

## In a node

`bench --nodes 1 --event-rate 29000` on the standard workload, on a guest of its own, alternately: the commit "Share one typed
query plan" with the two after it, against its parent. The query path is async-profiler's samples under `query` and
`QueryEndpoints` during 10 s. The host withheld CPU time in the runs marked *. The later changes below were not measured in a node.

| | before | after |
| --- | --- | --- |
| Pages, 150,000 tiles/s: query path, us | 11.1, 11.8, 12.6* | 7.9, 9.8*, 9.3* |
| The whole node, us | 21.0, 23.2, 25.4* | 17.1, 21.7*, 21.4* |
| Page p99, ms | 99, 22, 314* | 10, 23*, 38* |
| Single tiles, 70,000 a second: query path, us | 11.1, 11.8, 14.2* | 10.5, 12.9*, 13.4* |
| The whole node, us | 41.2, 42.1, 49.7* | 39.6, 48.1*, 49.4* |
| Page p99, ms | 29, 28, 51* | 8, 60*, 131* |

## Each change by itself

`bin/bench-rollup tiles` (24M groups, one thread) on a busy machine, with a temporary switch for each change. The variants took
turns every 4 snapshots in one process. Figures are the difference in us from a tile in pages of 5.2 to 6.4 us, in three rounds.

| change | gain | kept |
| --- | --- | --- |
| Popular series formatted once for each snapshot and 32 days, and ranges copied from that | 0.90, 1.17, 0.89 | yes |
| Equal tiles of a page computed once | 0.81, 0.99, 0.99 | yes |
| `TextCache`, against formatting each date and key | 0.80, 0.57, 0.58 | yes |
| Recycled arrays of rows | 0.10, 0.58, 0.13 | yes |
| Whole results cached, beside the first two | 0.10, 0.11, 0.31 | yes |
| Narrow blocks read without a test for each value | 0.20, 0.10, 0.09 | yes |
| A shorter loop that loads the blocks | 0.37, -0.17, 0.08; single tiles 0.34, 0.26, 0.47 | yes |
| `IntegerText`, against Jackson's digits | 0.15, 0.06, 0.04 | no |
| A cache from text to plan | -0.19, -0.39, -0.44; single tiles -0.10, -0.66, -0.20 | no |
| Rows reused across snapshots | -0.16, -0.24, -0.38; single tiles -0.10, -0.30, -0.71 | no |

The second row's gain belongs to the benchmark, which draws a page's tiles independently and so repeats the seller's series.
A dashboard without equal tiles gets nothing from it.

A top 10 now runs on the event loop and gives up after 8,192 series, which 0.6% of the benchmark's do. The scan pool of the node
above fell from 1.6 to 1.8 us a tile to no samples; the rankings themselves are 12% of the new profile. Equal sellers pay for
the abandoned attempt, which was not measured. A tile in a page allocates 2.9 KB instead of 5.0; a single one still 3.5.

G1 with huge pages took 6.0 to 6.4 us beside ZGC's 6.4 to 7.4 without them. Its pauses were not measured, and the default stays.

## Wrong guesses

- **Reuse across snapshots was the main idea, and it loses.** The variant kept each query's last rows and their text, compared
  the new cells, and copied the equal prefix. The likely reason: sellers that are read often change in every snapshot and are
  already cached within it, and another seller's 3 KB of old text is as far away as its 0.5 KB of cells. Validation by the
  blocks' stamps was not built: reads and writes follow the same ranking of sellers, so by arithmetic a series is unchanged
  since its last read only 3 times in 10, at any rank.
- A cached plan costs more than parsing it again.
- Formatting was taken for the largest part. The profile of the microbenchmark, before the last changes: loading and reading
  blocks 33%, formatting 17%, rankings 12%, parsing 10%, opening shards and finding series 9%, their keys and order 5%.

A seller's total over a year probes 13 pages for each of 4 currencies. What is left is that layout: one seller's series side by
side in a page, or running totals across pages.

## Top 10 over long ranges

Coarse columns gained a column of block totals, so a whole page costs one column instead of 32. A ranking also undoes changes
for as few as 5 blocks instead of reading them exactly, and takes its first threshold from the leaders. Times are ms of CPU:
the range of three means of 100 queries on a busy machine, once the columns exist. The pin is 30 s of peak ingest old.

| data | days | newest snapshot | the one before | pin |
| --- | --- | --- | --- | --- |
| `equal-year`, before | 365 | 10.0-11.3 | 15.4-17.5 | 14.4-16.8 |
| With the first two changes | 365 | 3.9-5.9 | 5.9-7.9 | 7.7-8.2 |
| `equal-year`, final | 365 | 2.7-3.6 | 5.9-7.3 | 5.5-6.3 |
| | 1 to 30 | 0.7-0.8 | 1.0-1.3 | 2.8-3.5 |
| `mixed`, as the production workload | 365 | 0.2-0.3 | 0.3-0.4 | 1.7-2.0 |
| | 1 to 30 | 0.07-0.08 | 0.08-0.12 | 1.6-2.1 |
| | 1 | 0.09-0.17 | 0.08-0.16 | 4.2-4.7; 2.4-2.9 in an earlier run |
| `sparse` | 365 | 11.0-11.9 | 10.6-15.1 | 5.4-7.8 |
| | 1 to 30 | 0.2-0.3 | 0.2-0.4 | 4.6-5.6 |

**3 ms at any range and pin is missed.** The first hundred queries at a pin, which build its columns, average up to 24 ms.
Sparse equal sellers over a year exceed the columns' budget; a total column without the other 32 would fit it.
