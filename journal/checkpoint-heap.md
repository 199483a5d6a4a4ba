# Checkpoints and evictions exhausted the heap

**Found by** an independent model tester that recorded histories under load, and by a review of the read path.

**Symptom.** With `-Xmx512m`, one writer ended all three nodes with `OutOfMemoryError` when one shard had most of a view's groups, or with 4 shards.

**Cause.** In a heap dump after 1,700,000 events, the checkpointer held a 39 MiB copy of the undo log and 48 MiB of indexes over it, and was allocating more; an eviction
of the same shard did likewise. None of that was in the memory account. Reading the other jobs showed more of the kind:

| job | heap that grew with a shard | now |
| --- | --- | --- |
| Writing changes or all cells | Copies of the undo log or of the cells, indexes, keys and sort orders | `SortedBlocks` sorts references, and reads the blocks in batches. |
| Merging and writing segments | Arrays by series and by block, which grew with the files, not with the heap | They are in a `Scratch`, like those references: 1 MiB of heap, and beyond that mapped, unlinked files. |
| Restoring to the heap | All cells of a page as longs; copies beside shards that already filled the budget | The page is in a `Scratch`. A restore copies only into the free part of the budget. |
| Evicting a table | A copy of all changes after the checkpoint | Beyond 3% of the budget, the table waits for a later checkpoint. A replay that is full pauses, so one comes. |
| Keeping a pin in memory | A consolidated copy of the undo log after it | Beyond 3% of the budget, the pin is read from its checkpoint. |
| Compacting a table | A copy of the table and of its undo log | Beyond 3% of the budget, it is left to an eviction. |
| A write whose table was evicted, or whose shard was replaced | The old table, which the account had as free | The write ends. A round of checkpoints holds one shard at a time. |

**Wrong guess.** Ending a write whenever its table was replaced also ended it at a compaction, which `ShardTest` showed for a held snapshot. Only an eviction ends it now.

**Test.** `CheckpointHeapTest` loads, checkpoints, merges and evicts a shard of 24 MiB in a JVM of 56 MiB. Both cases run out of memory without the fix.

**Cost.** A large table's checkpoint needs scratch space on the local disk. Ingest into one very large shard pauses while it is evicted. The load that showed the
bug now takes its 6,000,000 events in 59 s on a busy machine.
