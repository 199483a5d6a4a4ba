# Segments beyond the page cache filled the disk's bandwidth

**Found by** the run with [a history beyond the machines' memory](beyond-memory.md).

**Symptom.** A serving node with 4.7 GB of segments and 1.2 GB of page cache read 0.9 to 1.4 GB/s from its disk, and refused 45 to 66% of its tiles.

**Cause.** A page fault in a mapped file reads the device's readahead around it, here 8 MiB, although a tile needs a few lines. That evicted the pages that other tiles were about to read.

**Fix.** Segments are mapped with `MADV_RANDOM`. A thread that may wait asks for the extent of 64 KiB that it is about to read, once in 20 s, and a check of a file for 2 MiB at a time.
Whole extents keep the event loops' check of the page cache at one system call for each.

**Measurement.** Two serving machines side by side at 6,700 tiles/s each and 87,000 events/s, on 450M to 490M events, for 30 to 40 s. A file in a tmpfs took the rest of their memory. They then exchanged builds.

| page cache | build | disk reads, MB/s | mean time of a tile in the node, ms | refused |
| --- | --- | --- | --- | --- |
| 2.5 GB | Before | 772 | 4.5 | 0 |
| 2.5 GB | After | 16 | 0.8 | 0 |
| 1.2 GB | Before | 1,448; 886 | 110; 262 | 45%; 66% |
| 1.2 GB | After | 38; 58 | 16.7; 5.3 | 0; 0 |

The host took a fifth to a quarter of the processors in the runs of 262 and 16.7 ms. A third machine, whose segments fitted, took 0.5 ms.

**Test.** `SegmentReadaheadTest`. Without the fix one word brought all 4 MiB into the page cache.

**Cost.** A scan or a merge of segments outside the page cache reads 64 KiB at a time; that was not timed. Reads of single pages were not tried.
