# A filter on a local time ignored its Z

**Found by** an independent tester, in Chromium.

**How it showed.** A bound with `Z` on the local `hour` of metering.sql was an hour off.

**Cause.** The API reads `Z` after a local `TIMESTAMP` as if it were absent, and its refusal of a malformed value suggests one.

**Fix.** The explorer refuses anything but a local time for such a column, with an example that has no zone.

**Test.** `DashboardViewsTest.aLocalTimeFilterRefusesAZone`.

**Cost.** None. The API itself is unchanged.
