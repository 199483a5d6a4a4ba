# A tab got 503 for good after its address served a restored lake, and then the original

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** After a rehearsal of a restore behind the same address, the tab asked the original lake for `min_snapshot=179947355128403`.

**Cause.** The tab looked for another lake only after a refusal. A restored lake's ids are ahead, so it answered, and its id was stored as the session of the original.

**Fix.** Before it stores an id that is over 1,000 ahead of its session, the tab checks which lake its address serves, and reloads if that is another.

**Test.** `DashboardRecoveryTest.tabFollowsARestoredLakeAndThenTheOriginal`.

**Cost.** One more request after a tab was hidden for 1,000 commits.
