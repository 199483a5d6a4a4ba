# Restatements and hot keys

## Problem

All views share one frontier, and one key of a join was on one thread. So:

- A corrected rate that 10 million orders use took 10 s of one thread, for which every view waited.
- A backfill met the tables' rows in one random order. It stopped all views when it reached such a rate, and paired an aggregate with all rows so far in each step: 114 s for a million rows.
- A join of many rows to many stopped all views for 10 s before it failed, and the schema still listed it as ready.

## Beyond the budget

Only the last option was built.

| option | why not, or why |
| --- | --- |
| Fail the view, and build it again under a new id | A rate of one day would cost a build of 540 days. Each restatement would use one of the lake's 1,000 schema changes. A second correction during the build exceeds the budget again, so the build may never end. It does not help the build itself. |
| For a backfill, scan the tables in order, small ones first | Sizes are unknown. An aggregate of the same table needs a scan for each join, and a live change still restates all rows so far. |
| Continue by a fixed amount in each later snapshot | No new command, but the commit rate would set the pace, without backpressure, and an idle lake would never finish. |
| **Defer the key: keep the small side's old and new rows and a cursor, and continue in logged steps** | The work follows the change. The same state pauses a key during a backfill's scan, and combines its changes. Ids, grants and earlier snapshots are untouched, and checkpoints need nothing new. |

The price is the same as for a rebuild: the view is never readable at a snapshot within the restatement.

A replay after an erasure has other batches than the first merge, and its output may continue that merge's. So the set of deferred keys must not depend on the order of a snapshot's changes.
My first sketch deferred a key if it was large when the change arrived, which does. The rule now uses the sizes at the start of the snapshot, the queue is a `RowTree` and not a list, and a key whose changes cancel is removed again.
`StageTest` gives a third replica the reversed input in other batches, and compares all stored bytes at every snapshot.

Steps alone never finish a key that each commit changes, even if one snapshot could. So a round over the deferred keys that fitted the budget earns one snapshot the whole budget.

A join of many to many does not pause during a scan: both sides of nearly every key would grow meanwhile, and all their pairs would fall into one snapshot. It keeps its limit, at a quarter of the stored pairs.

## One hot key

| option | why not, or why |
| --- | --- |
| Several threads on one bucket's tree | Only one machine, and only restatements. Today's orders would still go to four buckets. |
| Move a key to other buckets once it is large | Needs no guess. But its rows would have to travel within a stage, which no change does. |
| Replicate the small side to all buckets | A wrong guess would cost up to 256 copies. |
| **Replicate it to 8 buckets from the key's own** | A wrong guess costs 8 copies. The planner guesses only for a single row and for a lookup by a date; an option overrides it. |

A large seller needs nothing in `normalized.sql`: its rows reach the join with `sellers` as a few cells, which a batch has summed. Its `MAX` is still one tree for each day and currency, at about 1 µs an order.

## Measurements

One node with four processors (`ActiveProcessorCount`, not pinned) and 12 buckets, on a guest of 32 whose load average was 45 to 345. Wall times are upper bounds.
The lake had 10 million orders of one day and currency, 9.94 million of them distinct, and `normalized.sql`. One seller had 3.4 million. Another view's delay is from a commit to its visibility, ten times a second.

| change | visible after, s | processor seconds | longest delay of another view, s |
| --- | --- | --- | --- |
| The rate, spread over 8 buckets, within the budget | 2.9, 2.6, 3.0, 2.6 | 10.2, 8.7, 12.9, 9.3 | The same |
| The rate in one bucket (`replicated_tables = ''`), beyond the budget | 10.9, 9.9, 9.9 | 9.7, 9.8, 9.7 | 1.5, 1.8, 1.9; median 0.2 |
| The seller's region | 0.03, 0.01, 0.01, 0.02 | | |

So the budget by itself cuts the delay of other views from 10 s to 2, and the spread by itself makes the restatement 3.7 times as fast on four threads. The two variants ran one after the other, not alternately. All of that seller's orders were one cell; 1,600 cells were not measured.

Single runs, on lakes of 10 and 8 million rows:

| work | before | now | longest delay of another view, s |
| --- | --- | --- | --- |
| Backfill of rows above their table's average | 114 s for 1.0 million ([earlier run](arrangement-storage.md)) | 5.9 s for 1.9 million | 0.45 |
| Backfill of the 10 million orders and their rate, in one bucket | Not measured | 112 s | 0.8 |
| 20,000 rows that all join each other | About 10 s | Failed after 1.8 s | 1.8 |

The cost of the spread for ordinary events was not measured. A snapshot's orders reach up to 12 trees instead of 4.

## The build of the normalized views

The eight views on 7.95 million rows, with 7.36 million groups, in single runs with the profiler on. `verify` found the second equal. **The goal of DuckDB's time is missed by 15 times.**

| program | wall, s | processor seconds | load average |
| --- | --- | --- | --- |
| With deferred keys | 75 | 170 | 343 |
| And a filter of them | 51 | 158 | 90 |
| DuckDB 1.5.1 with 4 threads, from tables in memory | 3.0 | 10.7 | 274 |

I had assumed that few joins would have a deferred key. But a tree of three rows is large now and then, so every join had some, and then looked up each changed key: 7% of the samples, which 8 KB of filter removed.

The rest is flat, and no method has over 2.2%. Of the samples, arrangements take 28% (half of it lookups), joins 12%, the deferred sums 12%, the scan 9%, flushes and compactions 7%, and the shards 21%.
Even free operators would leave 7 times DuckDB's time. A row is inserted into a random page of each arrangement, in steps too short to sort. Sorted runs of the exchanged rows, merged into pages once, would replace the first two items; that was not built.
