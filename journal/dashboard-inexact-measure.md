# One more measure in a marketplace view emptied its pages

**Found by** a developer, in Chromium.

**How it showed.** With an expression over aggregates added to a view, Seller showed only "“currency” is not valid for group_by".

**Cause.** The pages asked for all measures, and that one has no value under a coarser grouping.

**Fix.** Their queries name the measures that they read. Finance falls back to all measures of a view that lacks one of them.

**Test.** `DashboardSchemaTest.aMeasureWithoutAValueForThePagesGroupsIsNotRead`.

**Cost.** The chart's CSV file has the four measures of the chart's table, and no longer a view's others. Finance's files and Views have all.
