# A long scan kept replaced pages on the heap

**Found by** repeating the load that had shown [the heap of checkpoints](checkpoint-heap.md).

**Symptom.** A node of 512 MiB whose groups were all in one shard still ran out of memory, in 2 of 11 runs.

**Cause.** In a heap dump, a query's reader held 84 MiB of pages and 45 MiB of undo records that the shard no longer had. The only queries were those of the node's warm-up. No account had that memory.

**Fix.** A long scan regularly measures what only its reader keeps reachable, and ends beyond a sixteenth of the heap.

**Test.** `CheckpointHeapTest.scanEndsInsteadOfRetainingAnEvictedTable`.

**Cost.** Such a query gets 503, and succeeds when it is repeated. The bound is for each reader, and a scan that gets no processor time does not check it.
