# Debezium: a table that was emptied between two initial snapshots kept its rows

Found by an independent model tester, on real PostgreSQL and MySQL. A worker crashed before its first offset commit, the table was emptied, and the connector repeated its snapshot. The lake had 4 rows and the source 1, without a stop.

**Cause.** A repeated snapshot stops a partition at its first read, and an empty table or partition has none. It has one run's reads and then another's changes, as after any restart.

**Fix.** Each cursor has its last initial snapshot (`InitialSnapshots`). A check every 3 s stops a partition if all of these hold:

1. Another cursor of the same connector has a snapshot whose run id and position follow this partition's first record, or its own last snapshot.
2. That snapshot is a repeat: it is of the same table, its partition has an earlier run's records, or no cursor has the end of this partition's snapshot. So a second connector with the same `topic.prefix` can still add a table.
3. No read can follow: the partition has a record of that run or a later one, or the snapshot has ended and the partition is at an end offset that was fetched afterwards.

**Tests.** `DebeziumSnapshotTest.stopsATableThatARepeatedSnapshotFindsEmpty`, `KafkaFaultTest.repeatedSnapshotWithoutAReadStopsThePartition`.

**Cost.** About 400 bytes in each cursor, and each node decodes all cursors every 3 s. A table that a repeated snapshot omits on purpose needs one skip in each partition. The effect on throughput was not measured.

**What remains.** If all of the connector's tables that had rows in the lake are empty, the records equal those of a restart, with or without a second connector's new table.
`DebeziumSnapshotTest.removesTheRowsOfATableThatIsEmptiedBetweenTwoInitialSnapshots` is the expected failure. The check also needs run ids, and a record that the partition has read since the upgrade.
