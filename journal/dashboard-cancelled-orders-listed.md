# A day's orders did not add up to the day

**Found by** an independent tester, in Chromium.

**How it showed.** A day of 2 orders and $44.99 listed 3 rows of 14499, one of them cancelled. Amounts were in cents, off a phone's screen, and the link back lost the currency and the range.

**Cause.** The link opened the explorer on the table, without the view's condition.

**Fix.** A page of its own reads the rows and the day's figure at one snapshot, and lists the rows only if their count and sum equal it; see [the design](dashboard-answer-check.md). Refunded and Net appear only if the rows give them too.

**Test.** `DashboardOrdersTest.theRowsAddUpToTheirDayWithoutItsCancelledOrder`, `rowsThatDoNotAddUpAreNotListed`, `DashboardViewsTest.aDayLeadsToItsOrdersIfTheTableKeepsItsCurrentRows`.

**Cost.** A view with another condition than the examples' gets a message instead of the list.
