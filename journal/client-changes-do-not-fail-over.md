# The Java client's `readChanges` waited for a paused node

**Found by** an independent tester.

**Symptom.** The call was still blocked after 45 s, with a retry timeout of 20 s, while queries failed over.

**Cause.** A node scans both snapshots before it responds, so an attempt had 5 minutes.

**Fix.** After each attempt timeout the client checks `/health/live` of that node, and goes to the next one if that is not answered. A shorter timeout that doubles would have repeated every long scan on all nodes.

**Test.** `ClientFailureTest.changesWaitForALiveNodeButNotForAPausedOne`.
