# A typed date was shown but not applied

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** After typing From, clicking To and clicking elsewhere, the figures and the CSV kept the old range.

**Cause.** The click on To reset the flag that said that typing was unfinished.

**Fix.** Leaving the two fields always compares them with the URL.

**Test.** `DashboardRecoveryTest.typedDateAppliesAfterAClickOnTheOtherDate`.

**Cost.** None.
