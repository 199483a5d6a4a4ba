# A later restore had lower snapshot ids than an earlier one

**Found by** an independent model tester of the operator's tools.

**How it showed.** The restore of a restored lake's backup began 127 days of ids ahead of the clock. After a further restore, its session tokens got 503 instead of 410.

**Cause.** `Restorer` added 2^40 ids for each generation to the time.

**Fix.** The first id is 100 times the time in milliseconds, as documented. Only a backup whose ids are already ahead of the clock gets a gap, which grows with the time.
The first fix used a constant gap, and a second independent tester showed that two restores of such a backup then had the same ids.

**Test.** `LocationTest.everyRestoreContinuesAboveTheEarlierOnes` and `restoresOfABackupThatIsAheadOfTheClockHaveAscendingIds`.

**Cost.** None. A lake that release 2 restored in its second generation stays ahead until the clock has caught up.
