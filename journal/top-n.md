# Exact top N without reading every seller

`point-queries.md` has the later work on the slow cases.

## Problem

A node gets 1,000 rankings a second over 1 to 30 days, and 440 of them missed the cache of answers,
for 0.56 cores. The largest cell of each series was the only bound. It costs a pass over all series,
excludes little once today is far larger than other days, and nothing when sellers are equal. The
target is 1 ms for 7 days, and about 100 us on the standard data.

## Roofline

With the prices in `rollup-in-place.md`, for 60,000 series and 7 days:

| access | traffic | microbenchmark or floor |
| --- | --- | --- |
| Two running totals of each block | 120,000 scattered lines, 7.7 MB | 1.1 ms, before the directory |
| 64-bit columns by day | 3.4 MB streamed | 0.32 ms |
| 16-bit columns by day | 0.84 MB streamed | 0.11-0.14 ms |
| Bounds only | About 12 lines in each of 64 shards, and 2 or 3 for each of 50 candidates | 10 us if all overlap |

No scan of the blocks meets the target for equal sellers, and no scan at all meets it for the standard
data. Each case therefore has its own structure.

## Options

Microseconds for 7 days, in a loop and with evicted caches. The first four rows are single runs.

| design | `standard` | `equal` |
| --- | --- | --- |
| Largest cell of each series, blocks as objects | 319 / 1,198 | 4,340 / 4,890 |
| Leaders and floors for each page; otherwise the blocks in slabs | 56 / 171 | 3,075 / 4,309 |
| With coarse columns in a `short[]` | 57 / 281 | 571 / 1,057 |
| With four cells in each addition, and shards in order of their bounds | | 266 / 629 |
| **Final, three runs under heavier load** | 34-52 / 212-264 | 399-468 / 1,043-1,455 |

- **Leaders.** A series' bound in a page is the sum of its positive cells, and only ever rises, so it
  holds for every snapshot and needs no versions. A page lists the 16 highest of each unit and
  accumulator. Ten times the sellers cost the same, 26-45 us.
- **Coarse columns** are rounded down, so they bound both directions. They hold the newest values; the
  undo log names the series that have changed since the reader's snapshot. Keeping them for every
  accumulator would add 8 bytes to a dense group, far more to a sparse one, and four misses to each
  change, so they are built on demand and within a budget. Until then, for up to 500 ms, equal sellers
  take 3.8-4.5 ms.
- **Maintained running totals by day** rank any range in 0.11-0.24 ms in a prototype, against 0.27-1.3 ms
  for scanning the days, but an amendment of an old day takes 25 us (`rollup-in-place.md`).
- Updating a cached ranking from the changes was not built, as it does nothing for a new range.

## Failures and what is left

- A scan of slabs was expected to take 15 ns a series and to suffice for equal sellers. It took 50.
- A range inside the current page that excludes a very large today defeats the leaders. That is under
  2% of the standard rankings, yet the mean was 437 us, and 70 once the columns covered them (that run
  also overlapped more misses).
- C2 vectorized none of five forms of the loop that adds 16-bit cells (0.45-0.52 ns a cell), so the
  addition packs four cells in a long.
- Ordering the shards by their bounds gained nothing while computing a bound read all 16 leaders.
  With the maximum stored, the standard ranking fell from 80-86 us to 59-89.
- Equal sellers with evicted caches are at or just over the target when all 60,000 share a currency.
- These cases still read every block: a pinned snapshot after which most sellers have changed
  (88-104 ms for `equal`, 83 before); 760 days of sparse equal sellers, whose columns exceed the
  budget (82-87 ms, 65 before); the bottom 10 of sparse data; and a limit near the 1,024 leaders.
- The text of a ranking does not tell which case it is, so all rankings stay off the event loops.
