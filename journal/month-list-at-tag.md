# A list of months was refused at an older tag

**Found by** an independent model tester of rollups.

**Symptom.** At a tag whose segments had left the node's disk, a query for July and August 2026 got 503 on every attempt. The same months as a range were answered.

**Cause.** A month's bucket is 28 days wide, so the pages of months are not stored in the order of time. The node fetched from the first listed page through the last, which was an empty range.

**Fix.** It fetches the smallest range that has all the pages.

**Test.** `ShardCheckpointsTest.listOfMonthsAtATagFetchesAllItsPages` reads each pair of consecutive months of a year from an empty disk.

**Cost.** None.
