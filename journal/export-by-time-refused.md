# A large CSV export by time alone always got 422

An independent model tester of the core found it with `group_by=m&format=csv` over 1,050,000 minutes and a heap of 512 MiB.

## Cause

An export that does not fit in memory was divided only by the hash of its keys, which exclude the time. The rows of one key, or of a query without keys, stayed in one partition.

## Fix

A partition can also be divided by the hash of the time: at once if the query has no keys, and otherwise after three splits by key.
The size limit of a partition now applies to one key with over 10,000 rows too, and a streamed export that exceeds it falls back to partitions.

Hashing key and time together was rejected: every partition would hold all keys and scan all cells.

Tests: `LargeResponseTest.exportsOneKeyWithMoreTimesThanFitInMemory`. `QueryModelTest` compares exports that are split five times with undivided ones.

## Cost

Each part of a split by time scans the same series again. The request for another node's shards has two more fields.
