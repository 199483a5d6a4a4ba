# A commit to hundreds of wide views takes minutes on a small heap

**Found by** an independent model tester of the core. It is open.

**Symptom.** With 900 views of 30 sums, 500 events of random sellers and days became visible after 195 s and 277 s at 512 MiB, and after 13 s at 4 GiB, all on an overloaded machine. No node exited.

**Cause.** The commit changes 450,000 groups, so it is applied through the disk. In stack samples, every spill thread was allocating the buffers that a segment writer needs for each table, while the collector ran about 18 times a second.

**Not tried.** Sorting a shard's spilled records by view should give each run few tables, and the writers could reuse their buffers.

**Test.** `SegmentAllocationTest`, an expected failure, measures those buffers. The delay itself takes minutes and depends on the machine's load.
