# A truncated answer was drawn as a whole chart

**Found by** an independent tester, in Chromium.

**How it showed.** `seller_daily_buyers` drew 200 pairs of day and seller, from under three days, like a series. The check for mixed currencies read only the first 200 rows. "1001, 1002" was refused for its space.

**Cause.** The chart did not know that its answer had reached the limit.

**Fix.** A truncated answer with several series, or whose unit is not filtered, gets a note instead of a chart; one series is labelled "The newest 200". Spaces around the commas of a list are ignored, except in text.

**Test.** `DashboardViewsTest.aTruncatedAnswerIsNotDrawnAsAWholeChart`.

**Cost.** None.
