# The explorer dropped a filter that its view had lost

**Found by** an independent tester, in Chromium.

**How it showed.** After `reason` was renamed, 512,499 became 1,389,390, still labelled Live. A renamed group or measure was dropped too, and with `order_time` renamed a day listed all days.

**Cause.** `createPlan` read only the names that the view has. The name of the time column was a constant.

**Fix.** `checkRoute` refuses every name of the URL that the view lacks, and says how to continue. A day's orders use `order_time`, or else the table's first time column, and must add up to the day. The first attempt read the catalog's `time_column`, which is null for current rows.

**Test.** `DashboardSchemaTest.aFilterGroupOrMeasureThatTheViewLacksGivesAMessage`, `aChartedMeasureThatIsRenamedIsNeverDrawn`, `DashboardOrdersTest.aRenamedTimeColumnStillSelectsOneDay`.

**Cost.** None.
