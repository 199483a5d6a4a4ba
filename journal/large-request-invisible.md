# One request was invisible for over 10 s after its acknowledgement

**Found by** a run on small machines, and reproduced by an independent model stress tester.

**Symptom.** 1,000,000 events for a table of 101 views became visible 16.9 s after their acknowledgement on 2 cores, and took 29 s of processor time.

**Cause.** The limits of a request ignored the views. Acknowledgements waited only while the views were already overdue, which they are not when such a merge begins.

**Fix.** The cost of a commit is taken as its events times their tables' views.

- From 3,000,000, it and every commit behind it are acknowledged once it is visible, or after 25 s.
- Over 40,000,000, a request of more than 40,000 events gets 413, because reads would be too stale during its merge. A retry whose key is committed is exempt: an independent model tester got 413 for one after `CREATE VIEW`.

With 39 views, the same events were visible 0.2 s after the acknowledgement.

**Test.** `ExpensiveRequestTest`.

**Cost.** Such acknowledgements are later, and a producer for a table of over 40 views must send fewer than 1,000,000 events at a time. Chunks of `load` and Kafka batches are neither delayed nor refused.

**Still open.** A node whose processors are saturated by other work is late all the same (`VisibilityScenarioTest.commitIsVisibleInTimeOnAStarvedNode`, expected to fail).
That test suspends the thread that applies commits for 20 s at a time. Only an acknowledgement that waits for visibility without a limit could keep the 10 s then, and writes would stop whenever the views do.
[Tiles beside a flood](flood-delays-new-connections.md) have their own entry.
