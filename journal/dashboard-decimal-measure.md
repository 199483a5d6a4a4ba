# A further `DECIMAL` measure broke the dashboard

**Found by** an independent model tester of SQL and the clients.

**Symptom.** With `SUM(amount_cents * 0.15)` added to the revenue view, the page showed only "Cannot convert 299.85 to a BigInt".

**Cause.** Every number of an answer became a `BigInt`, also in columns that the page does not use.

**Fix.** A fraction causes that error only when it is used.

**Test.** `DashboardRecoveryTest.unusedDecimalMeasureIsIgnored`.
