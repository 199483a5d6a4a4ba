# Reads of groups with long texts exhausted the heap

**Found by** an independent model tester of memory. Four concurrent rankings of one seller's 1,000 groups, each with 260,000 bytes of text and read from disk, ended a node of 512 MiB or 1 GiB.

**Cause.** A scan decoded the keys of 1,024 series before it reserved them. A point query reserved nothing, and a streamed export omitted the texts of its shard values.

**Fix.** Scans and rankings split their batches at 1 MiB of keys, a point query with more becomes a scan, and a stream reserves its shard values. The rankings now succeed. A `limit` without an order by a measure still holds all rows of a shard, and gets 422 or 429 on that data.

**Test.** `ScanHeapTest.readsOfLongKeysFitASmallHeap`.

**Cost.** A read of a mapped table also reads the length of each key. The time was not measured.
