# On a slow cluster, a join's backfill advanced by single rows

**Found by** an independent tester, before the release of the shortened steps.

**Symptom.** While another view delayed each commit by 2 to 8 s, a join over 60,000 rows was at 0% after 60 s.

**Cause.** `BackfillPacer` shortened the step whenever its latency exceeded 1.5 s, also if other work caused all of it.

**Fix.** The latency of a step of one row measures the other work. The steps are shortened only beyond 3 times that latency (at least 1.5 s, and at most 5 s above it). If the load starts later, the steps shrink to one row, which measures it again.
Subtracting the lowest latency seen would not do: most steps exceed that by over 1.5 s when the latency varies so widely.

**Test.** `BackfillPacerTest.scanOfFewPairsLeavesSingleRowsWhileOtherViewsDelayEachCommit`.

**Cost.** After a slow first step, the steps of a join with many pairs may take 5 s longer than that step, even once the load has ended.
