# The chart's tooltip kept an earlier selection's amounts

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** After the pointer had slid from a bar onto the axis, the tooltip stayed open with the previous seller's, currency's or snapshot's amounts.

**Cause.** An update of Chart.js computes the tooltip again only by replaying a pointer event from among the bars.

**Fix.** Each render closes the tooltip first. It opens again, with the new amounts, if the pointer is still on a bar.

**Test.** `DashboardRecoveryTest.tooltipDoesNotKeepThePreviousSelection`.

**Cost.** None.
