# A compared load reverted concurrent corrections

An independent tester sent corrections with a file's keys and version during `load --on-conflict keep`. About 6% were acknowledged and then reverted. The manual called that "may win or lose", but no serial order gives it:
an earlier correction is kept, and a later one wins the tie.

**Cause.** A chunk was compared at one snapshot and committed at a later one, and only the start of another load made it compare again.

**Fix.** A chunk commits only [if its comparison still holds](conditional-commits.md).

**Tests.** `ComparedLoadTest` pauses the write of the chunk's file while a correction commits, and loads beside continuous corrections. `ProposalQueueTest` has the leader's rules.

**Cost.** See the design. No format changes.
