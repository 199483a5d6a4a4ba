# Debezium: a handover between workers with different clocks stopped a backlog

Found by an independent tester on real programs, with exactly-once support, a compacted topic and a first worker whose clock was 10 s ahead. A node that read the backlog stopped all partitions, although compaction had removed nothing.

Transaction markers count as missing offsets, and the first run's timestamps were after the second run's start, as are those of a paused worker that resumes.

The records cannot tell the two apart, but the topic's `min.compaction.lag.ms` can show that no record of the second run was removed. The partition continues if that run started less than half of it ago.
`DebeziumSnapshotTest.stopsAtOverlappingRunsOnlyIfCompactionMayHaveReachedTheLaterOne` has both cases. Like `cleanup.policy`, the setting is trusted to have held while the backlog grew.

Subtracting the first run's shortest delay from its timestamps was rejected by reasoning: a connector that lags would hide a real overlap.
