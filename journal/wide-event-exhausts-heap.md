# One wide event ended a smaller node

**Found by** an independent model tester of the core.

**Symptom.** An ingest node of 6 GiB acknowledged three events of 900 texts of 64 KiB. The merge node of 512 MiB ran out of heap.

**Cause.** Only a value had a limit. [Large commits](unequal-heaps.md) are processed by row group, but a row group has at least one whole row.

**Fix.** An event has at most 8 MiB, on every path of ingest. That is eight times Kafka's default for a record.

**Limit.** A larger event that an earlier release stored still needs a heap like that of the node that accepted it.

**Test.** `PackMemoryTest.largestEventsFitTheSmallerHeap` checks the refusal, and merges, packs and rebuilds 25 events at the limit with 512 MiB.
