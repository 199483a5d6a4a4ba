# One NULL sum hid Marketplace or Seller

- **Found by** an independent tester. It was a regression from the [check of answers](dashboard-answer-check.md), and in no release.
- **Symptom.** With a nullable `refund_cents`, one seller or day without a refund replaced the page with "has a value that is not an integer".
- **Cause.** The check refused NULL, which is the sum of no values.
- **Fix.** A measure may be NULL, and its type says so, so `tsc` finds each use. It is shown as “–”, not as zero, also in Finance and in a day's orders.
- **Test.** `DashboardSchemaTest.aSumOfNoValuesLeavesTheOtherFigures`.
- **Cost.** None.
