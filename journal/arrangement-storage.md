# How an arrangement is stored

**Problem.** A join needs all rows of a key. Most keys have one to three rows (an order and its items), and some have millions (the orders of one exchange rate). The state must exceed memory, be checkpointed incrementally, and be ordered within a key for
`MIN` and `MAX`.

## Options

Only the last was built. The others were rejected by reasoning; [the cost of the operators](operator-speed.md) says what the first could save.

| option | for | against |
| --- | --- | --- |
| Sorted runs of weight deltas, as in DBSP | An insertion reads nothing, and costs only its own bytes | The key index lets runs of two replicas overlap, because values are absolute. Deltas would count twice, so a node that was down for minutes would download its whole state. It also needs a second run format, with compaction, lazy download and checksums. |
| Sorted runs of absolute weights | Runs may overlap | A second run format, with a filter for keys and one for rows. |
| One entry for each key | No new code | A change rewrites all rows of its key. |
| A B+tree for each key, on the key index's run files | Reuses all storage code | Its shape depends on the batches. After an erasure, a replay cuts other chunks for the views that remain, so two replicas would hold different pages for the same rows, and mixing their runs would corrupt the tree. |
| **A search tree whose shape follows from the rows' hashes,** on the same run files | As the B+tree, and the bytes are a function of the rows | Pages have a geometric size distribution, and one changed row rewrites a page. |

I first chose the B+tree, with batches counted for each arrangement so that other views could not move them. That needs a buffer for each arrangement and bucket, so the heap would grow with the number of views.
With a canonical tree, batches are free to change, and a bulk builder can write the same bytes as the live path.

## Details

- A row is stored once, at its level. The chance of a higher level grows with a row's length, which keeps leaves near 128 bytes for short rows, and near two rows for long ones. Pages above the leaves seldom change, and are four times as large.
- A tree with at most two rows above level 0 is one page. Otherwise one key in ten with one or two rows would take several entries, each with a copy of the key. I first defined "small" by the bytes of all rows.
  That is a function of the rows too, but a removal then had to read neighboring leaves to know the size, which took 0.5 of 15.5 µs an event. Now only the removal of a row above level 0 reads them.
- Numbers have an encoding that is ordered by value, in which a day takes 2 bytes and an amount 2 or 3. Text is not ordered by value, because a UUID is packed into 16 bytes.
- A deleted page is an empty value. A compaction that includes the oldest run drops it, and any compaction drops the pages of dropped views.
- The overlay addresses 2 GiB, and keeps a slot on the heap for each entry. A restatement can exceed both, so an unfinished snapshot's pages move to temporary runs, which the flush merges.

## Operators on rows with negative weights

Batches end anywhere, so a retraction can arrive before its row, and a group's count can be 0 while its sums are not. Sorting a snapshot's changes would need its whole input at once. Instead each operator is defined for any stored rows, and emits the difference of its result:
a row *exists* if its weight is not 0, and a group if its count is not 0. The differences of a snapshot add up to the difference of two valid states.

An outer join stores no count of matches. When a matching row appears or disappears, it reads that side's rows of the key until it finds an unchanged one that matches. Without a condition that is one page. With a selective condition it can be the whole key, once for each slice of 128 changes.

The budget counts pairs by their weights, not pairs of stored rows. The product of two weights could otherwise overflow, and a large one is sent to the shards in many parts. The count includes pairs that cancel within the snapshot, so it depends on where batches end.
Those ends are a function of the log, except in a replay after an erasure, which omits the dropped views that read the erased column. A join within a few pairs of its budget in such a snapshot could then fail in one replay and not in another.

At first each batch applied its changes of groups, so an aggregate was paired with all rows of its key once for each batch of a large commit. `orders JOIN (SELECT seller_id, AVG(amount) ... GROUP BY 1)` with one seller failed its budget at 1,600,000 rows, in commits of 200,000.
`PendingGroups` now sums those changes across the batches of a snapshot; the same load reached its end at 3,000,000 rows. The guess that an uncorrelated subquery fails too was wrong: its aggregate has an earlier stage, whose changes cancel in one batch.
A backfill still pairs the aggregate once in each step. For an uncorrelated subquery on 1,000,000 rows it took 114 s, and another view was up to 10 s late, at a load average of 400 on 32 cores. Summing across steps needed [a stored state](restatements.md).

## Tests

`RowTreeTest` checks that any order of changes gives equal bytes, and that changing one of 200,000 rows reads fewer than 6 pages. `StageTest` draws plans of up to three stages with shared arrangements, and compares every snapshot with a model that has its own expressions.
A second replica yields at random, restarts and has a tiny cache, and must give the same calls in the same order.
