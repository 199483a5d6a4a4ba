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
