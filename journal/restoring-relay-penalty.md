# A relay's first restore doubled its standby's load

**Found by** `ClusterSizeTest`, after an unrelated change of the schedule: one of 32 readers had 5,284 messages a second, against a limit of 4,000.

**Cause.** A relay that was still restoring when its subscribers first saw it counted as one that had lagged, so they all used its standby for 5 s longer.

**Fix.** Only a relay that has been healthy gets that penalty. The busiest reader then had 3,563.

**Test.** `ClusterSizeTest.boundsTheTrafficOfEachNode`, unchanged.
