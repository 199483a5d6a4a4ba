# A leftover leader of an earlier release kept the new nodes unready

**Found by** a review of changed fault tests. `FeatureLevelTest` had been changed to pause the old leader, which removed the fault.

**Cause.** Nodes of different releases cannot talk. A node that cannot reach the leader claims the leadership only after 2 s without a log entry, and a working leader rarely leaves such a gap.

**Fix.** While the log's feature level is below its own, a node claims directly after each read of the log. The cluster protocol is now version 3, so nodes of release 2 are treated alike.

**Tests.** `FailoverMonitorTest`. `FeatureLevelTest.leftoverLeaderOfRelease1DoesNoHarm` runs without the pause again.

**Cost.** The first node of a new release stops a running older cluster at once.
