# A node started with a heap that a plain load exhausted

**Found by** fault runs with small heaps.

**Symptom.** A load of 6,000,000 events into one shard ended a node of 224 MiB in 4 of 4 runs, and one of 256 MiB in 1 of 2.

**Cause.** ZGC gives an array above 1/8 of a medium page whole pages of 2 MiB. Below 256 MiB of heap that starts at 512 KiB, so such an array takes up to four times its size. The GC log had about 40 of those pages.
Heap dumps showed the slabs of rollups, which the account counted by their length, and the columns of row groups: 65,536 values and a header are 16 bytes too many. The parts of a node that do not shrink with the heap, such as the
decoder's buffer in each of 48 read threads, also took a larger share than the account left them.

**Fix.** The rollups count their arrays as ZGC allocates them, and get less than a third of a heap under 512 MiB. Row groups and growing batches stay just below a power of two. Large files are decoded on the merge threads.

**Cost.** Rollups with large arrays are evicted somewhat earlier. A node of 224 MiB spends much of such a load in allocation stalls.

**Failed attempt.** With G1 instead of ZGC, 3 of 4 runs still failed at 224 MiB.

**Test.** `SmallestHeapTest`. It loads 30,000,000 events and checks the last shop.
