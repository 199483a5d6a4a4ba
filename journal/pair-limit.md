# What the limit of pairs counts

The limit exists to bound the delay of one commit: the heap is bounded without it. Version 1 also counted work that takes no time or can wait, and the outcome is permanent.

| work | version 1 | version 2 |
| --- | --- | --- |
| A pair of stored rows | The product of their weights, at least 4 | 4, of 2^25 |
| Weights | See above | A separate limit of 2^40, against overflow. Each further part of a sum beyond 64 bits counts 1 |
| A restatement that can pause | Counted | Only its weights |
| A small side that outgrows its page | All rows retracted and added at once | Keeps a version up to 1,024 pages, so it can pause, and an inner join pairs only the difference |
| Joins of the same two arrangements | One limit | One each |
| A snapshot with a step of the view's backfill | The same limit | 16 times the pairs, and 1,024 times the weights |

**Options for backfills.**

- *Only shorter first steps*, without a new version. The pacer follows latency, and weights cause none: with 12,000 equal rows the steps double until one has 6,000 x 12,000. So this is all that feature level 4 gets.
- *No limit in a step.* A large commit that shares the snapshot could then stall all views for hours.
- *A shortest step of one row for the whole scan.* On a loaded cluster every step misses the latency target, and the scan would advance by single rows. So the steps stay below the usual 20,000 rows only while that would take over 1.5 s.

**Options for the small side.** Skipping the common rows while pairing with the large tree needs no version, but cannot pause, and an outer join needs those rows for its padding. A larger version reuses the existing restatement.

**What remains.** One commit with over 8 million pairs of distinct rows in a bucket still fails the view, until a `REFRESH`. So may an outer join with a condition, whose search for another match is counted.
Never failing needs a stored queue of unpaired changes. The count also depends on the batches of a snapshot, which an erasure can move, so a join within a few pairs of its limit may fail in one replay only.
