# Row codecs and change log segments exhausted a small heap

**Found by** more seeds of `RandomLimitsTest`.

**Symptom.** Seed 115 of `nodesWithUnequalHeapsSurviveARandomWorkload` ended its node of 256 MiB in 6 of 6 runs, on requests that its node of 1 GiB had accepted.

**Cause.** Heap dumps showed two things that no limit covered.

- Each of 12 buckets had a dictionary for each of the 7,201 text columns of 61 tables, written or not. The codecs took 85 MiB.
- A subscription decoded whole change log segments on 12 threads, with several copies each, and kept them. The size of a segment follows the heap of the node that *wrote* it.

**Fix.** A bucket loads a table's codec on first use and evicts the least recently used, so that all buckets keep at most 1/32 of the heap between merges, even with full dictionaries. The dictionaries are entries of the bucket, so a
reloaded codec has the same codes. Segments are decompressed as a stream, and a read returns a range sized by the *reader's* heap. There is one read thread for each 128 MiB of heap, from 2 to 12.

**Not covered.** The codecs of tables with an erasure are never evicted, because the erasure deletes dictionaries whose codes a merge may already have read.

**Cost.** A schema beyond that share, about 90 written text columns for each 256 MiB with 12 buckets, takes an index lookup for each text column at each reload. A segment larger than the reader's range is fetched and decompressed once for each range.
No format changed. With 20 tables of 100 text columns and 2 GiB, a node committed 3,511 requests in 35 s instead of 16,623, and the longest visibility delay rose from 0.6 to 4.7 s.
With 10 tables of 50 and 1 GiB, it committed 7,258 instead of 10,695. Each is one run on a busy machine.

**Test.** `MergeMemoryTest`.

Seed 115 then failed twice on busy processors, because [`verify` abandoned a slow export](verify-abandons-slow-export.md). It passed in one run with both fixes.
