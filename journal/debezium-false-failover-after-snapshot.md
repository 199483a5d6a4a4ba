# Debezium: a snapshot passed for a MySQL failover

Found by an independent tester on real MySQL with GTIDs, other `message.key.columns` and three partitions. After an incremental snapshot and a restart of the connector, an insert stopped its partition.

`CrossPartitionOrder` takes versions far above a partition's latest change for a failover, and reads had begun to raise them to their own position.
The check now leaves out what reads have added. A restarted connector's initial snapshot had the same effect, and counts as reads too.
`DebeziumSnapshotTest.reportsNoFailoverAfterASnapshotOfMovableRows` has both cases.
