# A lagging node answered a re-created tag at its former snapshot

**Found by** an independent model tester of the core.

**Symptom.** After a tag was deleted and created again, a follower that had been paused answered with the former snapshot's totals in 12 of 20 reads.

**Cause.** The name was resolved in the node's own state, however old. A session token cannot help, because a tag's change returns no log position.

**Fix.** A read at a tag first reads the end of the log. If that fails it gets 503, unless no tag can change: every member, readers included, is live, cannot lead and has no
later entry, and no unadmitted process has sent a message since the node last saw the log.

**A first fix was incomplete.** It asked for a majority of the core. But the store alone fences commits, so one node that reaches it suffices: a reader, the minority of a partition, or a replacement.
An independent model tester showed the first case.

**Still open.** A process that is no member in the node's state, and never reaches it, leaves no trace: the node observes what it would in an outage of the lake, in which reads must continue.
Refusing every tag, and every seller, in each outage of the lake would close that gap, and was rejected.

**Tests.** `LaggingNodeTest.answersARecreatedTagAtItsNewSnapshot` and `answersATagWhileNoNodeReachesTheLake`; `UnconfirmedStateScenarioTest`, whose last case of a replacement is expected to fail.

**Cost.** One round trip to the lake for each read at a tag, shared by concurrent reads. Reads with `snapshot=` have none. Tags get 503 in the first 2 s of an outage of the lake, after 1.2 s if it hangs; the first fix waited 5 s (`LaggingNodeTest.answersOrRefusesATagQuicklyWhileTheLakeHangs`).
If a member fails during the outage, tags and sellers get 503 until the lake returns.
