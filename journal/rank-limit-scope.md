# Which reads a rank's limit refuses

**Problem.** A partition with over 10,000 ranked rows was an error of the whole view, so one seller's data refused every seller's reads.

**Options.**

| option | result |
| --- | --- |
| Emit the first omitted row as a cell with an error, as an overflow does | Unsound, so not built. The omitted rows belong to many cells, and a read that filters on another rank or id would not cover that one cell. It would answer without them. |
| Send the error only to the shard of the partition's value | Not built: it still refuses a 64th of the sellers. |
| Count the error for the shard value | Chosen. |

**Design.** The count is a cell at a reserved time, in the series that has the shard value and NULL in every other dimension, so checkpoints, pins and backfills need no new code.
Every shard also gets the number of such errors. Only while that is not 0 does a read look up its own shard values, and the view then has no slices.

It is sound only if the omitted rows cannot reach another shard value's cells. They can, through the NULL padding of an outer join, a second rank, or a join of two partitions.
`RankLineage` follows the key column through the stored plan, and any plan without a proof keeps the error of the whole view.

**Check.** `StageTest` compares the cells that stay readable with a recompute that has no limit. Of 4,200 seeds, about 90 had such an error, and none differed; of the 210 default seeds, 3 have one.
The cost for reads was not measured: a view without the error runs one more comparison.
