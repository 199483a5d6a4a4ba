# The history checker did not know erasures

**Found by** a model's check of recorded histories against the promises.

**How it showed.** The documented 409 of a past tag during an erasure counted as a violation, and no checked history in the tests had an erasure.

**Fix.** The workload's holders repeat that request until the erasure has rewritten the data. Any other 409 is still a violation. The deterministic simulation still draws no erasures.

**Test.** `ErasureHistoryTest` erases twice in a checked history, while the leader loses its disk and while it pauses.
