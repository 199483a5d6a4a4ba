# A node starts with a heap that a plain load exhausts

**Found by** fault runs with small heaps. **Open.**

**Symptom.** A load of 6,000,000 events into one shard ended a node of 224 MiB in 4 of 4 runs, and one of 256 MiB in 1 of 2. With 512 MiB, which the manual requires, 16 of 16 passed.

**Cause.** Not established. A dump at 256 MiB had only 139 MiB of live objects, over a third of them in large arrays, so fragmentation probably contributes.

**Failed attempt.** With G1 instead of ZGC, 3 of 4 runs still failed at 224 MiB.

**Test.** `SmallestHeapTest`, expected to fail.
