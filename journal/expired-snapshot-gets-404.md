# An expired snapshot gets 404 after a refresh (open)

**Found by** an independent tester.

**Symptom.** After `REFRESH` of a view and one more schema change, a read at an expired snapshot from before the refresh gets 404 instead of 410.

**Cause,** by reading. The query is parsed with the snapshot's schema, which has lost the replaced view by then, and `ReadableViews` checks the expiry only afterwards.

**Fix.** None has been tried. `ReadableViews.findParser` could report the expiry first.

**Test.** `ViewDefectReadTest.reportsTheExpiryOfASnapshotBeforeARefresh` is an expected failure.
