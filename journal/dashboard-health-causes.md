# The health view named wrong causes

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** A restarting node showed "No leader", a dead one kept "All members are live", and an unreachable lake was not mentioned.

**Cause.** The view kept its last answer like a tile, and `/v1/status` had nothing about the lake.

**Fix.** A node that is not yet a member, or has neither shards nor a leader, says that it is starting; no test forces that moment. A failed poll hides the view. `/v1/status` has `lake_available`.

The tester also saw `visible_snapshot_id` fall by 2 during a restart. It is what the replicas last reported to one process, and no session, so it is unchanged.

**Test.** `DashboardRecoveryTest.tabFollowsANewLakeAndNamesItsFailures`.

**Cost.** One more field in `/v1/status`.
