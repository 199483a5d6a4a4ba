# Layout and versioning of the rollups

The first two rounds. `rollup-in-place.md` and `top-n.md` replaced the persistent trees, the negated
deltas and the pruning below, and measured the options that this entry only calculates.

## Problem

60,000 sellers x 400 days are 24M groups with 32 bytes of values each; the budget is 64 bytes a
group. 87,000 events/s change them while readers, who may not wait, read any snapshot of the last
60 s or a pinned one. The tiles pull in opposite directions: one seller over many days, and all
sellers over a few days. The goals were 2 us for a 30-day series, from text to JSON, and 1 ms for an
uncached top 10.

## Design

- A **series** is a tuple of all dimensions but the time, numbered densely within its shard.
- A **block** is an immutable `long[]` with 32 time buckets of one series: an occupancy mask, and
  running totals for the occupied buckets only. A range's total is one subtraction for each block.
- Blocks are in a persistent radix tree for each 32-bucket page, and pages in a persistent B+ tree.
  A snapshot copies what it changes and is published by one volatile write.
- Only the newest tree is kept. Every accumulator is a sum, so snapshot S is the newest cells plus
  the negated deltas after S: the **undo log**, 48 bytes for each changed group and snapshot. Behind
  a pin it is consolidated into sorted runs, merged at a ratio of 4, so a pin costs at most about
  4/3 of a record for each changed group.
- A second table of the same kind in each shard holds the totals over the shard dimension. A
  node with every shard also keeps their **combined totals**; see the second round below.
- A block holds 56 bits of a cell. Larger sums spill into a sorted side run that is normally empty.
- Each series keeps the maximum of each accumulator over its cells. Top N skips a series whose
  maximum times the number of days is below the current cutoff, and sums only the ranking column of
  the others before it builds any row.

## Options rejected by calculation

These were not built; the figures are arithmetic.

| option | why not |
| --- | --- |
| Dense columns by day | Top 10 over 7 days streams 3.4 MB, but a 365-day total is 365 cache misses for each column, and a sparse series pays for every day. |
| Both layouts | 64 bytes a group before any overhead, and twice the apply. |
| Keeping the tree of every snapshot | Old reads would be free, but 5M changes a minute at about 1 KB a block are 5 GB. |
| Values in place with before-images | No block copy, but a reader must validate each cell against a concurrent write, and running totals cannot be updated atomically. |

## Measurements

`RollupBenchmark` in the server's tests: one thread, 64 shards, 24.5M groups, half the sellers in
USD, Zipf revenue and traffic, then 120 simulated seconds of 87,000 events/s with one pin. JDK 25,
ZGC. The four variants ran at the same time, once, with three rounds each, on a 32-core EPYC guest
that other work loaded heavily. The same tile varied by up to 1.6x between phases of a run, so
smaller differences mean nothing. Times are microseconds from the query text to the JSON, best to
worst round, at the newest snapshot.

| tile | first version | **final** | final, 16-bucket blocks | final, G1 with huge pages |
| --- | --- | --- | --- | --- |
| 30-day series | 8.0-8.8 | **7.0-8.1** | 7.2-9.4 | 5.7-6.4 |
| 30-day series, uniform choice of seller | 8.9-11.5 | **7.0-7.1** | 7.3-8.0 | 7.5-9.8 |
| 365-day total | 11.3-13.8 | **5.2-6.1** | 10.1-12.0 | 7.3-7.5 |
| Ten sellers, 30-day totals | 28-29 | **23-27** | 18-22 | 26 |
| Marketplace total, 90 days | 39-42 | **62-64** | 58-60 | 63-70 |
| Marketplace series, 90 days, one currency | 129-131 | **66-67** | 69-71 | 107-108 |
| Marketplace series, 90 days, four currencies | 523-565 | **242-244** | 301-306 | 412-415 |
| Top 10, 7 days | 16,800-20,500 | **381-409** | 613-623 | 565-658 |
| Top 10, 30 days | 29,100-32,800 | **441-518** | 797-809 | 644-663 |
| Apply in snapshots of 350 events, for each event | 1.6 | **1.5** | 1.5 | 1.4 |
| Heap bytes for each group | 41.5 | **41.4** | 38.3 | 35.1 |

The final version at other snapshots:

| tile | one snapshot old | 60 s old | pinned for 120 s |
| --- | --- | --- | --- |
| 30-day series | 9.4-9.6 us | 0.7 ms | 0.4-0.5 ms |
| Marketplace total, 90 days | 47-60 us | 30-36 ms | 30-39 ms |
| Top 10, 7 days | 0.65-0.90 ms | 131-136 ms | 187-191 ms |

With 60 s of versions and the pin, the shards' own estimate rose from 857 MB to 1,105-1,178 MB. A
release took 0.4 ms while it only dropped records, and 24 ms (worst 54 ms) while it consolidated
them for the pin. Over five runs, a snapshot of 1,000,000 events took 0.6-1.1 s. In the final run a
checkpoint of all shards took 1.4 s and 242 MB before compression, and a restore 1.6 s; a full
export took 6.3 s to collect and sort, and 2.3 s to write 1 GB of CSV.

## What each change gained

The phase times come from a loop over one query on 1,500 sellers, with both versions side by side.

| change | before | after |
| --- | --- | --- |
| Pruning of top N, Zipf revenue, 7 days | 4.6-5.7 ms in the quietest run | 0.4 ms |
| Pruning of top N, equal sellers (the maxima exclude nothing), 7 days | 5.0-10.8 ms | 3.5-4.2 ms |
| The same, 30 days | 15-19 ms | 7.5-7.6 ms |
| Adding consecutive cells in bulk: execution of a marketplace series | 193-195 us | 104-108 us |
| Cached date text and a direct path for integers: JSON of 30 rows | 5.4-5.9 us | 3.4-3.8 us |
| Skipping percent-decoding and building the cache key on demand: parse | 1.4 us | 1.3-1.4 us |

## Wrong guesses and misses

- **Running totals alone were expected to give top 10 in 1 to 2 ms.** They gave 5 ms at best:
  30,000 series at 150 ns each. A by-series layout meets the goal only through pruning, and still
  misses it fourfold when all sellers are alike.
- **The 2 us series is missed by more than 3x**, and not for cache misses: a uniform choice of
  seller costs the same. In the loop, JSON takes 3.4 us, parsing 1.3, execution 1.3 and the order
  check 0.4. Parsing's cost is spread over many small allocations; removing two did nearly nothing.
- The marketplace total did not improve, and was slower in this run. It visits about 900 blocks in
  64 shards. Only totals across a node's shards remove that; the second round added them.
- A table of positions in place of a binary search for each undo record helped only top 10 at old
  snapshots (160 to 134 ms, within the noise). An old read passes over a shard's whole log, 4 MB for
  60 s. Sorting each second of the log by series would make a point read 60 binary searches; the
  second round built a form of that.
- 16-bucket blocks halve the bytes copied, but the apply was no faster and long ranges were slower.
  The apply allocates 2.1 KB an event; its profile is led by the first reads of tree nodes and
  blocks, and then by the copy.

## Second round

Times are thread CPU time, pinned to four cores of the same loaded guest, with ZGC and 60,000 sellers
x 90 days. Variants ran alternately, three runs of three rounds each; a range is the best to the
worst of the nine. The same code varied by up to 1.7x, probably with the load on sibling hardware
threads, so the allocated bytes are the steadier figure.

### Combined totals

A shard without groups holds the sum of all shards' totals. It is built when a replay first
publishes all shards at one snapshot (15-109 ms), takes each change in the same atomic apply, and is
never stored. Its series count is known, so the cost estimate can let a marketplace tile run inline.

| | 64 shards | combined |
| --- | --- | --- |
| Marketplace total, 90 days | 38-61 us | 3.4-4.1 us |
| Marketplace series, 90 days, one currency | 72-116 us | 17-18 us |
| The same, four currencies | 246-439 us | 84-91 us |
| Apply, bytes for each event | 2,120 | 2,450 |

### The point path

Three commits: (1) a cached plan and JSON header for each `group_by` and `order_by`, one lookup for a
filter's name, a reused buffer, and integers formatted eight digits at a time; (2) ordering by a grid
of times and keys, row arrays sized once, and a hash range that spares each shard the lookups of
other shards' list values; (3) dates and keys copied as two words.

The phases, in ns, are the best of 60 rounds on 3,000 sellers, whose blocks stay in the cache. Only
the last two rows ran alternately three times; the first two ran once, under a heavier load. The
figures in parentheses are from a run that was slow in every phase.

| 30-day series | parse | execute | order | JSON | sum | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| before | 868 | 2,362 | 628 | 2,581 | 6,439 | 8,800 |
| after 1 | (593) | (2,461) | (826) | (3,499) | (7,379) | 5,500 |
| after 2 | 340-362 | 1,350-1,406 | 201-252 | 2,413-2,466 | 4,314-4,461 | 5,500 |
| after 3 | 359-361 (688) | 1,344-1,444 (2,374) | 233-236 (385) | 1,645-1,648 (2,807) | 3,583-3,687 (6,254) | 5,700 |

On all 60,000 sellers, in microseconds:

| tile | before | after 2 | after 3 | bytes before and after |
| --- | --- | --- | --- | --- |
| 30-day series | 9.3-11.4 | 5.8-10.0 | 6.0-9.8 | 8,800 and 5,700 |
| Total over all 90 days | 4.0-4.5 | 3.9-4.9 | 2.6-5.5 | 4,400 and 3,100 |
| Ten sellers | 27-34 | 19-31 | 23-38 | 14,300 and 11,100 |
| Marketplace total | 3.2-3.9 | 2.4-2.7 | 1.6-3.0 | 4,700 and 2,800 |
| Marketplace series, four currencies | 87-97 | 38-69 | 53-64 | 59,900 and 21,100 |

- **The goal of 2 to 3 us is missed:** 3.6 us in the cache, and 6 to 10 us on the full data.
- The totals of one and of ten sellers gained nothing measurable on the full data. The probable cause
  is the chain of about ten dependent loads from a seller's id to its block, which none of the
  changes shortens. Cache misses were not counted.
- The eight-digit formatting was expected to halve the JSON time and showed no clear gain: 2,581 ns
  before, 2,413-2,466 after. Caching the text of keys and dates took off a third.

### The apply

With combined totals, queries rarely read a shard's own totals. Their changes now stay in the log,
which a reader adds, until there are 256 or the shard is released. The same commit edits a block in
place when the edit has just created it, reuses the lists of deltas, and shares a page tree's keys.

| | before | after |
| --- | --- | --- |
| Bytes for each event | 2,458 | 1,479 |
| Time for each event | 2.4-2.8 us | 2.1-2.4 us |
| Release of all shards, median | 0.6-0.7 ms | 2.1-2.3 ms |

The release, which now applies the deferred changes, gives back about 0.02 us an event at one
release a second. Deferring the groups too was rejected without a measurement: every point read
would scan the log's tail, and a negative row count would be found after its snapshot was published.

A replay now releases its shards in turn over the 500 ms, and not all at once. By arithmetic, the
24-54 ms under a pin become 0.4-0.8 ms for each shard; that was not measured in a node.

### Old snapshots

A reader that passes over 4,096 aligned records of the log may cache them as a sorted run, one for
each pass. The writer pays nothing. Building all runs on the first read was rejected by estimate: a
first top 10 would take over half a second. The times are for a snapshot 60 s old, once the runs exist.

| tile | scanning the log | with cached runs |
| --- | --- | --- |
| 30-day series | 852-1,258 us | 104-140 us |
| Ten sellers | 6.7-12.5 ms | 0.6-1.2 ms |
| Marketplace total, from the combined totals | 11-18 ms | 1.2-1.9 ms |
| Top 10, 7 days | 178-230 ms | 62-99 ms |

Top 10 of equal sellers was not changed. `RollupBenchmark` with a skew of 0 does not reproduce that
case, because its Zipf traffic makes some sellers stand out: three seeded runs gave 0.6-0.9 ms for
7 days both before and after these changes, and 1.3-2.9 ms before and 1.0-2.9 ms after for 30 days.
