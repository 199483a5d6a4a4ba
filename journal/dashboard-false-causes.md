# Messages named a false cause

**Found by** an independent tester, in Chromium.

**How it showed.** A renamed view was "not granted to sellers", a view with other columns was one that "this lake lacks", and a verified tag was "not the one that was verified" after any later verification.

**Cause.** One test stood for a missing view and a missing column. A node does not tell a seller whether a view exists, and keeps only the last verification.

**Fix.** `Catalog.describeMismatch` names the missing view or column. The other two messages say only what the node knows.

**Test.** `DashboardSchemaTest.aSellerIsNotToldThatARenamedViewLacksItsGrant`, `aRenamedOrRetypedMeasureIsNeverShownAsZero`, `DashboardTest.showsAndDownloadsTheFiguresAtATag`.

**Cost.** None.
