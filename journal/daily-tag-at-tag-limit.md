# A day got no tag at the limit of 10,000 tags

**Found by** an independent model tester of the operator's tools.

**Cause.** The leader's daily tag counted against the same limit as all others, and nothing read its refusal.

**Fix.** From feature level 3 on, names that start with `daily-` or `withdrawn-` are accepted up to twice the limit.

**Test.** `CommitClockTest.tagsADayAlthoughOtherTagsHaveReachedTheLimit`.
