# A leader continued on a clone that lacked its last commit

**Found by** an independent tester, [on a clone emulated in place](unobservable-cases-checked.md).

**Symptom.** After the lake's URL was switched to a block-level clone of under a second, the leader acknowledged more requests there, and left a hole in the log.

**Cause.** The clone had the leader's newest [sentinel](store-identity.md), and nothing read the entry before an append.

**Fix.** Reading that entry after each append would add a request to every commit. Instead, the existing check reads the last entry that the process has appended *in place of* its sentinel, if that append began after the sentinel was confirmed.
A clone is of one moment, so one that has the entry has the sentinel too. The count of requests is unchanged. The check of the next sentinel's write reads the entry too, so a renewal cannot adopt the clone.
A missing entry at or below the log's boundary has expired, and the sentinel then decides.

**A wrong first version** read only one byte of the entry. Another independent tester ran a second node on a clone of 30 s until its log ended at the same id. The leader took that entry for its own, and acknowledged three writes that the original lacked, which release 0.4.0 had refused.
The check now compares the content, which has the random ids of its proposals.

**What remains.**

- An append that overlaps the write of a sentinel has no order with it, so the sentinel is read.
- A node that only received an entry does not look for it. If it takes the leadership within its sentinel's life, it can append after the hole. `CommitLogTest.appendFailsIfTheStoreLacksThePreviousEntry` is still expected to fail.
- A clone that has every entry is accepted, and later commits are only there.

**Tests.** `ClonedStoreTest.nodeRefusesARecentCloneThatLacksItsAppend`, `nodeRefusesACloneInWhichAnotherWriterHasAppendedTheSameId`, `checkReadsTheLastAppendInsteadOfTheSentinel` and `appendThatCleanupHasDeletedRevealsNoClone`.
