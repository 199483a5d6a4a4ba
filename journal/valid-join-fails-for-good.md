# A valid join failed for good, and could not be rebuilt

**Found by** an independent tester.

**Symptoms and causes.**

| symptom | cause |
| --- | --- |
| The 44th label of a seller with 200,000 orders failed the view | When the small side outgrew its page, all its rows were retracted and added at once, and both were counted |
| One changed row beside 17 million equal rows failed it | The count multiplied weights, which take no time |
| Three joins with 3 million pairs each failed | The joins of two arrangements shared a limit |
| 12,000 rows of one key failed every `REFRESH` and `rebuild` | The shortest step had 20,000 rows, and the limit of a commit |

**Fix.** Plan version 2, and a scan that starts with one row; see [pair-limit.md](pair-limit.md). Stored plans keep their rules, so tags replay as before. `REFRESH` at feature level 5 gives a view the new ones.

**Tests.** `PairLimitTest` runs each case with both versions. `BackfillPacerTest`, `JoinRecoveryTest`.

**Cost.** A new plan version. The backfill of such a join takes about 15 more short steps, and may delay the other views by 1.5 s instead of 0.7 s.
