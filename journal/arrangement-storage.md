# How an arrangement is stored

**Problem.** A join needs all rows of a key. Most keys have one to three rows (an order and its items), and some have millions (the orders of one exchange rate). The state must exceed memory, be checkpointed incrementally, and be ordered within a key for
later `MIN` and `MAX`.

## Options

Only the last was built. The others were rejected by reasoning, and the first two deserve a measurement once a workload with large keys exists.

| option | for | against |
| --- | --- | --- |
| Sorted runs of weight deltas, as in DBSP | An insertion reads nothing, and costs only its own bytes | The key index lets runs of two replicas overlap, because values are absolute. Deltas would count twice, so a node that was down for minutes would download its whole state. It also needs a second run format, with compaction, lazy download and checksums. |
| Sorted runs of absolute weights | Runs may overlap | A second run format, with a filter for keys and one for rows. |
| One entry for each key | No new code | A change rewrites all rows of its key. |
| A B+tree for each key, on the key index's run files | Reuses all storage code | Its shape depends on the batches. After an erasure, a replay cuts other chunks for the views that remain, so two replicas would hold different pages for the same rows, and mixing their runs would corrupt the tree. |
| **A search tree whose shape follows from the rows' hashes,** on the same run files | As the B+tree, and the bytes are a function of the rows | Pages have a geometric size distribution, and one changed row rewrites a page of about 512 bytes. |

I first chose the B+tree, with batches counted for each arrangement so that other views could not move them. That needs a buffer for each arrangement and bucket, so the heap would grow with the number of views.
With a canonical tree, batches are free to change, and a bulk builder can write the same bytes as the live path.

## Details

- A row is stored once, at its level, so a key with one row is one entry whatever its hash.
- The chance of a higher level grows with a row's length, which keeps pages near 512 bytes for short rows, and near two rows for long ones.
- A deleted page is an empty value. A compaction that includes the oldest run drops it, and any compaction drops the pages of dropped views.
- The overlay addresses 2 GiB, and keeps a slot on the heap for each entry. A restatement can exceed both, so an unfinished snapshot's pages move to temporary runs, which the flush merges.

`RowTreeTest` checks that any order of changes gives equal bytes, and that changing one of 200,000 rows reads fewer than 6 pages.
