# A tab never recovered from a restore or a new lake

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** It showed a raw 410 or 503 for good.

**Cause.** The tab's `min_snapshot` is stored for the lake that served the document, and meant nothing in the new one.

**Fix.** After a refusal the tab fetches `/`, and reloads if that names another lake. It does not drop its session on a 410 alone, which could let it go backward in the same lake.

**Test.** `DashboardRecoveryTest.tabFollowsANewLakeAndNamesItsFailures`.

**Cost.** One more request for each refused poll.
