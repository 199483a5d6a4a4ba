# `as_of` missed a commit in flight

**Found by** two independent model testers, of recorded histories and of storage faults.

**Symptom.** With no fault, 1 to 4% of the tags for a time that had just passed kept the snapshot before the right one. A node whose clock was ahead accepted future times, and all those tags were wrong.

**Cause.** An entry gets its time before it is written. The lookup read the end of the log, which does not show an entry in flight, and took its own wall clock for the present.

**Fix.** Commit times never decrease, so a lookup is final once the log has a later commit. If it has none, the node commits a `barrier`, a new command of feature level 3. The barrier's time also decides
what is in the future. A time up to 1 s ahead waits for a second barrier.

**Tests.** `LaggingNodeTest.asOfIncludesACommitThatIsInFlight` and `tagWaitsForATimeThatIsJustAheadAndRefusesALaterOne`.

**Cost.** A lookup of a time after the last commit adds an empty snapshot, and gets 503 while the lake takes no writes.
