# A steady load of groups with long texts exhausted the heap

**Found by** an independent model tester of memory, on a node of 512 MiB: 150,000 groups of one seller with 2,000 bytes each, beside a ranking; and 2,000 groups of 260,000 bytes, beside four readers or on 1,024 shards.

**Cause.** A series dictionary kept all keys in one array, whose growth by copying no account included; two had 43 MiB each. The catalog and the totals copied each text again, and so did an eviction, whose bound omits keys. A restore measured its copy only every 256 series.

**Fix.** A key over 256 bytes is only in the catalog. Totals, compactions and evictions share the values of their source. A restore measures after each series once it has a long key.

**Result.** The first load passed its one rerun. The two with 260,000 bytes had no `OutOfMemoryError` in three runs, but the two runs with a collector log stalled thousands of allocations at a full heap, so little margin remains. On 1,024 shards one run passed, and one ended with a SIGSEGV in the C2 compiler of Temurin 25.0.3 (`PhiNode::Ideal`, compiling `ShardEncoder.writeCells`). That crash was seen once and has no test.

**Open.** Beside four readers, the total got 503 at its timeout for two minutes. A scan of several layers copies every key to find it in the later layers, even if it returns none. That is the probable cause; it was not profiled.

**Tests.** `ScanHeapTest.totalsAndEvictionsCopyNoLongText`, and the expected failure `totalCopiesNoLongKey`.

**Cost.** A change of an existing group with a long key encodes that key for the comparison.
