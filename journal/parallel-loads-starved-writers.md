# Parallel loads starved their table's other writers

An independent tester of [conditional commits](conditional-commits.md) ran eight loads of one table on a slow store. Single events waited for 5 to 10 s, and some got 503; release 4 took under 1 s.

**Cause.** One pass over the queue skipped the blocked commits, took the owner's proposal, and let a later load reserve the table again. The wrong guess was that the queue's order alone made it fair.
By reading, the resend of a proposal that was just being committed also reserved the table, for an attempt that never came.

**Fix.** An entry takes one conditional proposal, then the commits that it has unblocked, and only then starts the next reservation. A commit that the entry's size leaves behind is not blocked again. A resend reserves nothing.

**Test.** `ProposalQueueTest`. In the tester's case the longest wait fell from 10.3 s to 1.1 s.

**Cost.** None was measured: those loads took 37 s, and 38 s before.

**A second case.** Another tester loaded two tables. A group commit with files of both was always behind one of their reservations, and waited 10 s. Ordering the steps of an entry had not bounded the wait, so reservations are now numbered, and a commit waits only for those that exist when it arrives (`ProposalQueueTest.delaysACommitOfTwoTablesOnlyForTheReservationsThatItMet`).
