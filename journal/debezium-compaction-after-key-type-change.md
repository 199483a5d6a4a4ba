# Debezium: a new lake got rows that were deleted after a change of the key's type

Found by an independent model tester, on real PostgreSQL and a compacted topic. The source had 20 rows and a new lake 30, without a stop.

**Cause.** Tombstones that expired before the first read counted as harmless, because they take their key's records with them. But a widened key has other bytes, so the row's earlier record stays.

**Fix.** A partition stops at a record whose key has another encoding than its first, if the offsets before it are missing and may have expired by the first read (`KeyEncodingGaps`).
The record looks the same if those offsets had only updates, so such a topic needs one skip in each partition.

**Test.** `DeleteRetentionTest.stopsAFirstReadAtAnExpiredGapBeforeANewKeyType`.

**What remains.** The check needs both encodings in the partition with the gap, so in a quiet table it waits for the next change; `DeleteRetentionTest` has the expected failure. It misses a first tombstone that expires while the backlog is read.
