# A commit to hundreds of wide views takes minutes on a small heap

**Found by** an independent model tester of the core. It is partly fixed.

**Symptom.** With 900 views of 30 sums, 500 events of random sellers and days became visible after 195 s and 277 s at 512 MiB, and after 13 s at 4 GiB, all on an overloaded machine. No node exited.

**Cause.** The commit changes 450,000 groups, so it is applied through the disk. In stack samples, every spill thread was allocating the buffers that a segment writer needs for each table, while the collector ran about 18 times a second.

**Fix.** A shard's spilled records are read in up to 16 passes of different views, so a run has few tables, and its empty ones are skipped. Digest weights, summary trees and scan buffers are allocated only where a table needs them. An apply no longer holds a block buffer for every view at once.

| side by side, one run each at 512 MiB | first commit | second commit |
| --- | --- | --- |
| Before | Visible after 65 s, with 189 s of processor time | 119 s, 283 s |
| After | 27 s, 99 s | 45 s, 127 s |

**Cost.** A spill of 16 or more views reads its local file several times.

**Still open.** That is above the 10 s of a normal load. In a profile, evaluating the views' expressions took as many samples as the spill. The commit still writes 115,000 tables at least twice, each with its own block buffers.

**Test.** `SpillMemoryTest`: 15 KB of garbage for each group instead of 39 KB. `SegmentAllocationTest`, an expected failure, measures the remaining buffers.
