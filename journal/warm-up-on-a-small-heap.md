# The warm-up took the margin of a small heap

**Found by** a measurement of the live heap in `SmallestHeapTest`, after [its node had exited once](paused-checkpoint-retains-tables.md).

**Symptom.** The live old generation of a node of 224 MiB usually peaked near 125 MiB. All five collections above 150, up to 164, fell within the 20 s of the node's warm-up. Such a node runs out of heap at about 200.

**Cause.** At 2,000,000 events, a node sends itself tiles and rankings, here in the middle of the load. Scans keep the tables that are evicted meanwhile. This is inferred from the timing, without a heap dump.

**Fix.** A node with less than 448 MiB of heap does not warm up.

**Cost.** Its first queries run before the compiler has optimized them.

**Not covered.** A user's scans reserve the same memory. The account may hand out 70% of any heap, and at 224 MiB about 55 MiB lie outside it, so a load with concurrent rankings still has little margin there.

**Test.** `WarmUpHeapTest`.
