# Groups of several megabytes ended a node

**Found by** an independent model tester of the core.

**Symptom.** A view had 120 text dimensions of 65 KB each. Requests of four such events ended a node of 512 MiB in 3 of 3 runs. A restart succeeded.

**Cause.** Only an event had a limit, and a view can repeat a column, so a group had none. Three heap dumps showed no single holder: each bucket's change writer and each spill thread had several copies of a key of 7.8 MB. Chunks and frames hold at least one whole group.

**Fix.** A group's text dimensions have at most 256 KiB, which is four texts of the largest size. More is an overflow: the event gets 400, and a backfill fails. Six commits of 120 groups at that size fit 512 MiB. A view of DDL version 1 or 2 refuses such new events, but counts the stored ones, because a replay must repeat its changes.

**Stored groups.** Release 2 committed 24 groups of 7.8 MB, and a node of 512 MiB ran out of heap when one request corrected them all. In the dump, 11 buckets each held a key three times, and their flushes twice more. Every shard's spill buffer also kept its largest record.
Now a chunk above 2 MiB makes the rest of its merge step take one bucket at a time and wait for each such flush. A subscription returns one such chunk at a time, and a spill sums one such shard at a time. The chunks are unchanged, and ordinary groups are not affected.

| 24 groups of release 2, replayed and corrected on one node of 512 MiB with 12 buckets | before | after |
| --- | --- | --- |
| 7.8 MB each | Exit, 1 of 1 | Exact, 3 of 3 |
| 15.6 MB each | Not run | Exact, 1 of 1 |
| 26 MB each | Not run | Exit, 1 of 1 |

**Still open.** A subscription buffers one chunk of every bucket, which was 234 MiB in the last row, and a merge copies a key five times. Refusing chunks there could block a snapshot behind a later one's. A step of thousands of rows also starts several buckets before it sees the first large chunk. A complete fix has to stream a key through chunks, dictionaries and segments.

**Test.** `GroupSizeTest`, `SpillMemoryTest` for stored groups, and an expected failure in `LongTextMemoryTest` for a group of 26 MB.
