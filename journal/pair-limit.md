# What the limit of pairs counts

The limit exists to bound the delay of one commit: the heap is bounded without it. Version 1 also counted work that takes no time or can wait, and the outcome is permanent.

| work | version 1 | version 2 |
| --- | --- | --- |
| A pair of stored rows | The product of their weights, at least 4 | 4, of 2^25 |
| Weights | See above | A separate limit of 2^40, against overflow. The parts of sums beyond 64 bits have a limit of 2^23 in every operator |
| A restatement that can pause | Counted | Only its weights |
| A small side that outgrows its page | All rows retracted and added at once | Keeps a version up to 1,024 pages, so it can pause, and an inner join pairs only the difference |
| Joins of the same two arrangements | One limit | One each |
| A snapshot with a step of the view's backfill | The same limit | 16 times the pairs, and 1,024 times the weights |

**Options for backfills.**

- *Only shorter first steps*, without a new version. The pacer follows latency, and weights cause none: with 12,000 equal rows the steps double until one has 6,000 x 12,000. So this is all that feature level 4 gets.
- *No limit in a step.* A large commit that shares the snapshot could then stall all views for hours.
- *A shortest step of one row for the whole scan.* On a loaded cluster every step misses the latency target, and the scan would advance by single rows. So the steps stay below the usual 20,000 rows only while that would take over 1.5 s, or [longer on a slow cluster](backfill-advances-by-single-rows.md).

**Options for the small side.** Skipping the common rows while pairing with the large tree needs no version, but cannot pause, and an outer join needs those rows for its padding. A larger version reuses the existing restatement.

**What remains.** One commit with over 8 million pairs of distinct rows in a bucket still fails the view, until a `REFRESH`. So may an outer join with a condition, whose search for another match is counted.
A side with a few long rows can fill several pages, and its key is then not deferred: a correction of 4 such rows beside a million can fail the view, and a long text there delays all views. Deferring it needs a rule for keys of which both sides could be the small one.
Never failing needs a stored queue of unpaired changes. The count also depends on the batches of a snapshot, which an erasure can move, so a join within a few pairs of its limit may fail in one replay only.
