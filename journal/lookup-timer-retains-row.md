# The timer of a row lookup retained its row

**Found by** reading, after an independent model tester of the core suspected that 256 open lookups of 8 MiB rows could exhaust the heap.

**Symptom.** None on a real node. Up to 250 clients looked up a row of 7.8 MB on one to three nodes of 256 or 512 MiB, and no node exited. Rows are read one at a time, and a response reserves its row. The machine was overloaded, so nearly all of these lookups got 503.

**Cause.** The timer of the next attempt referred to the result, so an answered or refused row stayed on the heap for up to 200 ms, unreserved. The amount grows with the node's speed.

**Fix.** The timer finds the result by its request id.

**Test.** `MergeGuardTest.timerOfAFinishedLookupRetainsNoRow`.
