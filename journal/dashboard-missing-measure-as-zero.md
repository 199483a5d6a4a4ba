# A renamed measure was shown as $0.00

**Found by** an independent tester, in Chromium.

**How it showed.** After a replacement renamed `net_cents`, Seller and Finance showed $0.00 and `$NaN` as Live for up to 15 s.

**Cause.** Pages checked a catalog that is cached for 15 s, and never the answer. A missing column then took the default of a missing row.

**Fix.** Each query declares the columns and kinds of value that its page reads, and `fetchPage` checks every answer, pushed or polled; see [the design](dashboard-answer-check.md).

**Test.** `DashboardSchemaTest.aRenamedOrRetypedMeasureIsNeverShownAsZero`, `aRenamedMeasureOfTheRefundsLeavesTheRestOfThePage`, `financeHasTheColumnsOfItsSnapshot`.

**Cost.** One pass over each answer. A marketplace view whose sum is NULL or a decimal gives a message.
