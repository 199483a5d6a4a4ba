# A day's orders ended at 200 rows, and left their snapshot

**Found by** an independent tester, in Chromium.

**How it showed.** A day of 450 orders showed 200, with no next page and no total, and followed the newest snapshot. A click on a bar did nothing.

**Cause.** The explorer is live and has a row limit.

**Fix.** The link and the bar carry the figure's snapshot id. The page reads all rows of the day once, and pages in the browser.

**Test.** `DashboardOrdersTest.everyRowIsReachableAtTheSnapshotOfTheBarEvenAfterItHasExpired`.

**Cost.** The whole day is one answer: it must arrive within 8 s and have at most 1,000,000 rows. A reload or a download after the retention is refused.
