# A long text in a restatement stalled all views

**Found by** an independent tester.

**Symptom.** A seller with 100,000 orders got a name of 60,000 bytes, and a commit to another table was visible after 48 s.

**Cause.** `restatement_budget` counted pairs, and each pair copies the text.

**Fix.** In plan version 2, a pair counts once more for each 16 bytes beyond 128. The first attempt counted one pair for 64 bytes; on a busy machine that still took 11 s, because a later stage copies and compares the text again.

**Test.** `PairLimitTest.restatementCountsTheBytesOfALongText`.

**Cost.** Such a view is `restating` where it used to delay all views.
