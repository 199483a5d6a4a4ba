# From cells to bytes, and the wide cases

This continues `rollup-in-place.md` and `top-n.md`.

## Problem

300,000 tiles/s need 35 us of a node's CPU for each, and a tile took 39 to 44. The goal was to take 4 us from parsing,
execution, JSON, rankings and apply. **It is missed: they lost 2.6 us of 16.7**, as the mean of nine pairs of runs.

## Measurement

`snaproll bench --query-rate 220000 --warm-up 30s --duration 14s` on a quiet guest, old and new alternately, with
async-profiler on one node for 10 s. Figures are us for each tile. "Before" is the parent of "Format point queries straight
from their cells". Other parts of the node changed in between, so the samples are attributed by their stack.

| part | before | all but the last change | before, again | final |
| --- | --- | --- | --- | --- |
| Parsing | 1.9, 2.0, 1.9 | 1.7, 1.7, 1.6 | 1.8, 1.8, 1.7 | 1.6, 1.6, 1.2 |
| Execution and JSON | 10.9, 11.5, 10.5 | 9.3, 8.1, 9.4 | 10.4, 9.7, 10.2 | 9.5, 8.7, 7.4 |
| Rankings, with their coordination | 2.0, 2.0, 1.8 | 1.9, 1.8, 2.0 | 1.8, 1.6, 2.1 | 2.1, 1.7, 1.6 |
| Apply | 2.4, 2.2, 2.3 | 2.0, 1.9, 2.1 | 2.0, 2.0, 2.2 | 2.0, 1.8, 1.8 |
| **Sum** | 17.1, 17.8, 16.5 | 14.9, 13.4, 15.1 | 16.0, 15.1, 16.2 | 15.3, 13.8, 12.0 |
| Kernel and Netty, unchanged | 24.8, 25.1, 23.5 | 24.6, 25.2, 24.3 | 23.1, 22.3, 23.4 | 25.1, 22.5, 23.1 |

A third series, with the table of digits below, gave sums of 18.3, 16.7 and 17.0 before, and 14.2, 15.0 and 14.2 after. In its first
run the host withheld CPU time and tiles failed.

Runs of one build differ by up to 3 us, so the changes could be separated only by the methods in the profile:

| change | gain |
| --- | --- |
| Ordering series and blocks instead of rows | 0.85 us of sorting became 0.33. |
| A tag beside each slot of `ResultCache` | 0.55 became 0.23. |
| Opening the shards and finding the series | None: 1.5 before and after. |
| Loading all blocks of a tile in one batch, and narrow blocks | None that shows: the misses remain, at 1.4 to 1.7. |
| Cached text in flat arrays, integers without a branch | None that shows: 2.4 and 2.3, although fewer results are now cached. |
| Parsing in place | 0.3 |
| Applying shard by shard with shared writers, bounds rounded to 2% | 0.25 |
| No copy of an uncached tile's JSON, and admission within one snapshot (the last change) | 0.9 left `retainJson` and its caller, but the sum did not move. |

## Options

- **One table for each node** was bounded instead of built, by running the old code with `init --shards 1`: one run each
  on a loaded guest, one node, 40,000 tiles/s. Relative to the kernel's and Netty's samples, execution and JSON fell from
  0.43 to 0.34 and apply from 0.30 to 0.25, while parsing, which cannot depend on it, fell from 0.062 to 0.057. That
  suggests 1 to 2 us. Rankings rose from 0.11 to 0.35 with only 16 leaders. A shared table would also need splitting and
  merging with its undo log when shards move, and would copy a page of tens of MB within a commit.
- **Shard by shard** gives up one property: a negative row count used to leave every shard unchanged. Now the shard that
  finds it refuses all later snapshots, and the node never publishes that one.
- **A lazy result** that executes when it is written would also spare the copy, but could fail in the middle of a
  response. A transient result that detects its own overwriting was chosen.

## Wrong guesses

- Allocation was blamed. Executing and formatting a seller series now allocates 1.6 KB, and the collector's threads take
  0.4 to 0.6 us as before (0.3 to 0.9).
- A row was expected to cost 20 ns. It costs 2.6 us a tile for an estimated 30 to 40 formatted rows, of which the digits
  are 1.0. A table of four digits (the commit "Look up four digits at a time") won in a loop that evicts the L1 cache: 160
  integers took 0.71 to 1.18 us instead of 1.01 to 1.59. In a node it took 1.04 to 1.08 us a tile against 0.95 to 1.04, so it was removed.
- The 0.9 us in `retainJson` was taken for the cost of the copy. Part of it was probably a stall that any next store pays.

What is left of execution is flat: cache misses on directories and slabs 1.7 us, on the shards' objects 1.3, formatting
2.6, reading and ordering 1.5. The first two would need one seller's series side by side in a page, or huge pages.

## Wide cases

`bin/bench-rollup`, three runs. The earlier figures are from another day's load and leave out the JSON.

| case | before | after | change |
| --- | --- | --- | --- |
| Bytes for each group: standard, dense, sparse, 150 currencies | 60, 44, 83, 105 | 37, 22, 56, 62 | Totals of 32 bits, less spare room, two leaders for a rare unit |
| Seller total at a 60 s old pin, us | 100-116 | 32-44 | Consolidating a pin's records while they are still in the window |
| Top 10 of equal sellers at that pin, ms | 88-104 | 14-30 | That, and undoing only the ranked accumulator |
| Top 10 over 760 sparse days, ms | 82-87 | 15-28 | Passing over directories instead of probing them, and skipping leaders that cannot prune |
| First top 10 of equal sellers, ms | 3.8-4.5 | 1.3-3.5 | The same pass, without branches in its loop |

The last three still miss 1 ms. The cost estimate now counts a query's actual series, so a seller with 150 currencies
leaves the event loop; it then has no cache of answers.

## 456 million groups

600,000 dense equal sellers x 760 days in one process, one run, CPU time of one thread:

| measure | result |
| --- | --- |
| Memory, by the shards' estimate | 8.7 GB, 19 bytes a group |
| Top 10 over 7, 30 and 760 days, from blocks | 27, 44 and 600 ms |
| The same with coarse columns, as far as their budget goes | 5 to 9, 10 and 230 ms |
| A commit of 200,000 events | 218 ms |
| Checkpoint of one shard; its restore | 66 MB in 0.38 s; 0.11 to 0.18 s |
| CSV of all groups | 18 GB in 51 s, in a heap of 18 GB |

Two things would have broken. An export built all rows first, 25 GB by arithmetic, so it is now streamed. The columns for
760 days took the apply thread 3.8 s at once, so each release now builds them for about 200,000 cells of a shard; that
limit was not measured again. A checkpoint is still a full image, 24 s of CPU for all shards, and must be under 2 GB: about
200 million groups in one shard.
