# A source's rows below its documented limit exhausted the heap

**Found by** an independent tester.

**Symptom.** Rows with 20 MB of mapped text ended nodes of 512 MiB with `OutOfMemoryError`, again after each restart.

**Cause.** Every stage after the commit is sized for the 8 MiB of an event, but only the parser enforced that. A source allowed a share of its owner's heap, which says nothing of the other nodes.

**Fix.** The mapped columns of a row have the limit of an event, and a larger row stops the source before its commit.

**Cost.** A source with such rows, which worked on large heaps, now stops.

**Test.** `MySqlTriggerTest.stopsAtARowBeyondTheLimitOfAnEvent`.
