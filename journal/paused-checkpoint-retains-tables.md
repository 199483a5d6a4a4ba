# A slow checkpoint kept evicted tables outside the memory account

**Found by** CI: the node of `SmallestHeapTest` exited once with code 3, which is a full heap. No log survived, so this cause is inferred from the measurements below.

**Symptom.** No plain run on a saturated machine failed, and none of them finished the 30,000,000 events. With 64 MiB of ballast, a node of 224 MiB ran out of heap at 198 MiB of live objects.

| run at 224 MiB | peak live old generation, MiB |
| --- | --- |
| Plain load, 7 runs | 121 to 140 |
| A debugger delays the checkpointer for 25 s at each table, 3 runs | 177 to 190 |
| The same with the reservation, 2 runs | 119 and 121 |

**Cause.** The checkpointer has a low priority and pauses for its processor budget. An eviction overtook it, the account took the evicted tables for free, and the replay filled the budget again beside them: 69 MiB more. The write noticed the eviction only between batches of blocks, not while it sorted, paused or wrote keys. A shard that a spill or a restore replaced had the same gap.

The heap dump also showed the packer's row group at 13 MiB instead of 4. It doubled from 50,000 rows, so each column took a page of 2 MiB.

**Fix.** What only the checkpointer keeps reachable is reserved in the rollups' budget. If that fills the budget, the replays wait and the write is cancelled, also within a sort. A `RowBatch` grows to just below the next power of two from any capacity.

**Cost.** A full replay can wait for the checkpointer's next time slice, or for its upload of a replaced shard.

**Wrong guess.** Starving the threads that flush the key index did not raise the peak much: 144 MiB.

**Test.** `PausedCheckpointTest`, and `RowBatchTest` for the growth.
