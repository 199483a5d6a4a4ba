# Updating the rollups in place

This continues `rollup-layout.md`; the rankings are in `top-n.md`.

## Problem

At 100,000 tiles/s and 87,000 events/s on four cores, execution and apply have about 0.8 cores. In a
loaded node a tile took 10 us, three times its warm microbenchmark, and an event 1.5 us.

## Roofline

The guests have no hardware counters, so misses are counted from the layout and priced with a
microbenchmark (one run each with ZGC, and with G1 on huge pages):

| access | ZGC | G1, huge pages |
| --- | --- | --- |
| Dependent loads in 256 MB | 375 ns | 276 ns |
| Independent loads in a short loop | 9.7 ns | 9.1 ns |
| Streaming, for each cache line | 6 ns | 7 ns |

A miss that waits for another costs as much as 30 that overlap, and misses overlap only within a few
hundred instructions. The number of *serialized* misses therefore matters, and bytes hardly do.

| operation | memory traffic | floor, data uncached | measured in the mix below |
| --- | --- | --- | --- |
| 30-day series, 4 currencies | 4 serialized misses (bucket, posting list, directory, rows); up to 75 lines | 1.5 to 2.2 us | 4.5-6.1 us |
| Total over 183 days | The same 4; about 25 directory and 35 row lines | 2.1 us | 6.9-8.7 us |
| Applied change | Dictionary 2 lines, mapping, partition, directory, row, undo record: 7, which can overlap | 0.07 us | 1.2-1.5 us |

The rest is the shards' own objects. A tile follows about ten references from a shard to a page, and a
commit touches about 25 objects in each of 128 tables to change some 16 cells; with 64 shards they
are rarely cached. The profile of a node is flat, with misses in every one of these steps. One table
for all shards of a node would remove them. It was not built: shards are restored, replayed, moved
and checkpointed one by one, and a page of 60 MB could not be copied within a commit.

## Undo records against copy-on-write

| design | memory for 10 s of versions | garbage for each event | old reads |
| --- | --- | --- | --- |
| Copy-on-write, every snapshot's tree kept | 423 MB | 885 bytes | As fast as the newest, by construction |
| Copy-on-write for the newest, negated deltas for the rest | 35 MB | 885 bytes | Seller total 94 us, pinned for 60 s |
| **In place, with before-images** | 39 MB | 118 bytes | 100-116 us |

One run each on the `standard` shape. The second design is the code before "Store rollup blocks in
slabs and update them in place", and the first is that code with every version's cells kept
reachable: 2.5 GB for the 60 s of retention, seventeen times the data.

`rollup-layout.md` rejected updates in place because running totals cannot change atomically. They
need not: 96% of changes hit a block's last row, which is torn for one cell only, and that cell has a
before-image. Any other change moves the block, and a free list reuses its memory at once. Deltas
would not do as undo records, because they need to know which value the reader saw. A seqlock was
rejected without a measurement, as readers would wait for a descheduled writer.

## By seller against by day, and scanning against running totals

The commit "Compare layouts by day and by seller, with and without running totals" has the four
prototypes: 60,000 dense sellers x 384 days, with no versions and no dictionary. Three runs each.

| layout | 30-day series | 365-day total | top 10, 7 days | top 10, 30 days | change of an old day |
| --- | --- | --- | --- | --- | --- |
| By day, cells | 3.6-4.6 us | 41-48 us | 0.27-0.41 ms | 1.0-1.3 ms | 0.3-0.5 us |
| By day, running totals | 4.4-5.6 us | 0.17-0.22 us | 0.13-0.24 ms | 0.11-0.21 ms | 24-26 us |
| By seller, cells | 1.1-1.3 us | 2.2-2.8 us | 4.0-4.9 ms | 7.7-9.2 ms | 0.3-0.4 us |
| **By seller, running totals in 32 days** | 1.1-1.3 us | 0.8-0.9 us | 2.0-3.3 ms | 2.8-3.9 ms | 0.7-0.8 us |

Running totals by day win two tiles, but lose the one that is 60% of the mix by 4x, and 3,500
amendments of old days a second would take 0.09 cores. Both layouts by day also store every cell: by
arithmetic, 3 GB for the 240,000 series x 400 days of the standard data, which take 0.15 GB. The
layout by seller stays, and rankings get their own structures.

## What each change gained

A temporary loop drew the standard mix on the `standard` shape, applied a commit every 2,000 tiles,
and touched 16 KB of a large buffer between tiles. Times are microseconds, without the cache of answers.
The machine's load moved all figures of a run together by up to 30%, so only rows of one group,
which ran side by side or alternately, compare.

| version | series | total | ten sellers | top 10 | mean tile | event |
| --- | --- | --- | --- | --- | --- | --- |
| Copy-on-write | 6.6 | 10.8 | 52 | 1,258 | 21.6 | 1.72 |
| Slabs in place, leaders and columns | 4.7 | 9.3 | 37 | 163 | 8.3 | 1.41 |
| Loops that overlap misses, contiguous posting lists, shared layout and units | 3.7 | 7.1 | 28 | 104 | 6.2 | 1.06 |
| | | | | | | |
| The last again, two runs | 3.0-3.2 | 5.5-6.1 | 23-26 | 80-86 | 4.9-5.4 | 0.92-0.99 |
| Counting sort, shards in order of their bounds | 3.8 | 6.0 | 28 | 86-91 | 5.9-6.0 | 1.03-1.04 |
| One loop for all slab loads, one radix pass, stored maximum bound | 2.9-4.3 | 4.1-6.1 | 22-31 | 59-89 | 4.3-6.5 | 0.87-1.17 |
| | | | | | | |
| Copy-on-write, three runs | 6.9-9.1 | 11.5-15.0 | 56-76 | 1,386-1,704 | 23.3-29.5 | 1.86-2.31 |
| **Final, three runs** | 4.5-6.1 | 6.9-8.7 | 35-46 | 98-122 | 7.0-9.2 | 1.16-1.52 |

Ordering all 5.4M groups of `equal` fell from 1.7 s to 0.2 s with the radix sort, and a commit of
200,000 events from 231 ms to 109-159 ms.

## Failures and wrong guesses

- **The goal of 1 to 2 us a point tile is missed** on the standard data: the tiles gained 1.5 to 1.7x,
  and most of the mean's gain is top 10. In a node on two busy cores, still compiling, at 15,000
  tiles/s, execution and ordering took 7.4 us a tile and the apply 1.7 ms a commit of 600 events.
- A miss was assumed to cost 100 ns. At three times that, the first version in slabs gained far less
  than planned.
- Huge pages were expected to remove the cost of TLB misses. G1 on huge pages gave a mean tile of
  6.4 us against 6.2 with ZGC.
- Loading the cells of all shards before applying any made the apply miss a second time. The loads
  now directly precede each table's changes.
- A plain counting sort was slower than the grid it replaced (marketplace series 4.3-4.7 us against
  3.0-3.1). Combining the digits into one pass keeps the grid's speed and the generality.
- The sorted runs that readers cache in the undo log were dropped for a scan of packed series
  indexes. A pinned marketplace tile went from 0.5 to 5 ms, and they came back.
- The shards' totals are no longer deferred; a reader could not add pending changes to a block that
  it must also undo without a second mechanism. The cost of that alone was not measured.
- Dense data grew from 37 to 44 bytes a group, for the spare room in slabs. **Very sparse data misses
  the 64 bytes**: 83 (88 before) at 1.3 cells a block, and 105 with 150 currencies. By estimate the 83
  are 37 of slab, 18 of directory, 9 of series, 9 of totals and 4 of leaders. Only narrower cells
  would close that gap. Fewer leaders for rare units took 7 bytes off the 112 of `currencies`.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Storage

| term | meaning |
| --- | --- |
| series | The values of all dimensions but the time, such as a seller and a currency. |
| block | The cells of one series in 32 time buckets, as running totals of the occupied buckets: 32 bits each if all fit, else 64. |
| page | The blocks of all series of a shard for the same 32 buckets, in one array with a hash directory. |
| totals | A second table in each shard, summed over the shard column. A node with every shard also keeps their sum. |
| undo log | The value that each cell had before a snapshot changed it, for the retention window and for pins. |

One thread changes the pages in place. It first logs the old cell and stamps the block with the snapshot id. A reader
checks the stamp after it has read a block, and takes the changed cells of a newer block from the undo log, so it
takes no lock and never waits. After a pin the log is consolidated to about one record for each changed group.

### Point queries, scans and exports

A query that lists its sellers, or reads the summed totals, first looks up its series. If they and the time range
suggest at most 100 us, it runs on the event loop: 43 series over 30 days by day, or 153 as totals.
One seller's query may take 1 ms, judged by the days that its shard has, so its range can be open. Unless it is ordered
by a measure or by descending time, or adds series by day, its rows need no sort. Any other query is a *scan*, and
runs on [other threads](../docs/operations.md#isolation).

Within one snapshot a node reuses the JSON of a repeated point query. It also formats the most popular series by day once for
each 32 days, and copies any range from that text. Nothing is reused at another snapshot.

A scan builds its rows in [memory](../docs/operations.md#isolation), but a CSV export has no row limit. A large one is read in partitions and sorted
in the `--data-dir` before its first byte, unless it can be computed seller by seller while it is sent: by day, in the default order, on a
node with every shard. Pin its snapshot if it may outlast the retention.

### Rankings

A query with a `limit`, a measure first in `order_by`, and one series in each row reads as few blocks as it can:

1. Each page has upper bounds: one for each of the 16 largest series of a unit, and one for all others. On skewed
   data they leave a few dozen candidates.
2. If they do not, or the order is ascending, the query reads every block and requests *coarse columns*: 16 bits of
   each cell of that measure, ordered by day, and of each 32 days' total. They exist within 500 ms (longer for a long range of a large view), follow every change, serve any range, and are
   dropped after 5 minutes without a reader. They add at most a quarter to the memory of the pages.

A descending top 100 or less, over at most 128 days on the heap, runs on the event loop unless it has to examine more than
8,192 series. Candidates are always summed exactly. Other rankings, such as one that sums a seller's refund reasons, build every row.

### Measurements

```sh
bin/bench-rollup              # all data shapes
bin/bench-rollup zipf equal
bin/bench-rollup tiles        # the production mix from text to JSON, with the caches
```

| shape | history |
| --- | --- |
| `standard` | That of the [benchmark](../docs/benchmark.md): 60,000 Zipf sellers, 400 days, 4 currencies, 2.4M groups. |
| `zipf` | 60,000 sellers x 90 days, all present, with Zipf revenue; half are in the ranked currency. |
| `equal` | The same with equal revenue, and all 60,000 in the ranked currency. |
| `production` | `zipf` with 400 days; 24M groups. |
| `equal-year` | `equal` with 400 days. |
| `mixed` | One order of each seller on each of 400 days, and 12M of Zipf sellers, as in the production workload. |
| `sparse` | 60,000 equal sellers with ids 2^32 apart, each with an order on 2% of 760 days; 0.9M groups. |
| `currencies` | `standard` with 150 currencies, in all of which the large sellers have orders. |
| `large` | `standard` with 600,000 sellers and 760 days; 39M groups. |

Times are one thread's from execution to JSON, without parsing or any cache of answers. A range is that
of three runs on shared vCPUs of a saturated AMD EPYC guest. "Cold" follows a pass over 64 MB, which
evicts the code too. The rows from "apply" on follow 60 s of 87,000 events/s; 80% of their ranges end today.

| | `standard` | `zipf` | `equal` | `sparse` | `currencies` | `large` |
| --- | --- | --- | --- | --- | --- | --- |
| Live heap bytes for each group | 37 | 22 | 21 | 56 | 62 | 30 |
| Top 10, 7 days, us | 28-44 | 27-37 | 220-270 | 37-71 | 46-70 | 23-41 |
| The same, cold | 190-260 | 150-260 | 510-740 | 99-570 | 170-700 | 110-220 |
| The same, before coarse columns exist | 120-130 | 27-30 | 1,300-3,500 | 37-68 | 19-30 | 23-70 |
| Top 10, 30 days, us | 42-76 | 35-45 | 600-890 | 69-130 | 21-37 | 28-45 |
| Bottom 10, 7 days, ms | 3.0-4.1 | 0.49-1.1 | 0.3-0.36 | 1.3-2.5 | 3.3-4.8 | 27-35 |
| Apply, cold, ns for each event | 660-1,200 | 740-920 | 600-1,000 | 850-1,700 | 1,200-2,200 | 770-1,500 |
| Apply, bytes allocated for each event | 138 | 148 | 109 | 157 | 182 | 115 |
| A commit of 200,000 events, ms | 110 | 88-100 | 88-180 | 120-150 | 120-170 | 120-250 |
| Seller series, 30 days, us | 10-16 | 2.9-4.0 | 2.8-4.0 | 1.4-3.9 | 52-64 | 5.8-8.6 |
| Seller series, 1 day, us | 1.8-2.7 | 1.1-1.7 | 1.3-2.4 | 1.6-2.0 | 42-60 | 1.9-3.4 |
| Seller series, 760 days, us | 86-190 | 6.5-10 | 5.5-8.8 | 6.0-7.7 | 460-850 | 110-130 |
| Seller total, 1 to 365 days, us | 4.5-12 | 1.3-1.8 | 1.6-2.2 | 2.2-3.3 | 71-110 | 4.8-7.6 |
| Ten sellers, us | 15-31 | 5.9-9.2 | 6.5-8.9 | 7.2-11 | 420-640 | 17-33 |
| 5,000 sellers, ms | 8.0-9.3 | 4.6-7.8 | 3.9-7.7 | 3.7-9.3 | 16-33 | 7.9-16 |
| Marketplace series, 1 to 90 days, us | 9.2-16 | 14-18 | 3.5-4.4 | 10-15 | 580-1,000 | 13-21 |
| Marketplace total, us | 1.1-1.7 | 1.1-1.8 | 0.44-0.52 | 1.1-1.9 | 38-73 | 1.1-2.0 |
| Top 10, 1 to 30 days, us | 37-71 | 27-29 | 360-460 | 130-220 | 38-80 | 31-49 |
| Top 10, 760 days, ms | 0.095-0.16 | 0.031-0.034 | 1.2-2.6 | 15-28 | 0.083-0.12 | 0.27-0.37 |
| Top 1,000, 30 days, ms | 4.1-4.9 | 1.7-2.1 | 3.0-7.8 | 3.1-6.3 | 0.88-1.2 | 25-26 |
| Seller total pinned for 60 s, us | 32-44 | 11-16 | 9.7-21 | 8.9-15 | 150-190 | 28-67 |
| CSV of all groups, s | 0.74-1.0 | 0.45-0.77 | 0.54-1.1 | 0.43-1.0 | 0.89-1.3 | 11-18 |
