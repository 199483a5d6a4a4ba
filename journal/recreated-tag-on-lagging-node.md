# A lagging node answered a re-created tag at its former snapshot

**Found by** an independent model tester of the core.

**Symptom.** After a tag was deleted and created again, a follower that had been paused answered with the former snapshot's totals in 12 of 20 reads.

**Cause.** The name was resolved in the node's own state, however old. A session token cannot help, because a tag's change returns no log position.

**Fix.** A read at a tag first reads the end of the log. If that fails it gets 503, unless the node has contact with a majority and none of them reaches the lake, so that no tag can change.

**Tests.** `LaggingNodeTest.answersARecreatedTagAtItsNewSnapshot` and `answersATagWhileNoNodeReachesTheLake`.

**Cost.** One round trip to the lake for each read at a tag, shared by concurrent reads. Reads with `snapshot=` have none. Tags get 503 in the first 2 s of an outage of the lake, or wait 5 s if it hangs.
