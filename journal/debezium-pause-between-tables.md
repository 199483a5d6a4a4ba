# Debezium: a worker that paused between two tables restored deleted rows

Found by an independent model tester, on real MySQL, as a regression of [the rule for replaced snapshots](debezium-replaced-initial-snapshot.md). The source had 296 rows and the lake 301, without a stop. If the successor had streamed a change, the partition stopped instead.

**Cause.** That rule needs an earlier position and an earlier time, but a MySQL read has the time at which its table began. The resumed worker's reads were kept, and the deletes that followed them were dropped.

**Fix.** A replaced run's reads are compared by the run's start in the source's clock: the read's time, less the run's age by the connector's own clock. A successor with a slow clock still starts after the partition's last record.
Comparing positions alone was rejected, because such a successor may read another server's log.

**Test.** `DebeziumSnapshotTest.dropsAReplacedInitialSnapshotThatWasPausedBetweenTables`.
