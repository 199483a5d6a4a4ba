# Debezium: a paused worker's initial snapshot stopped a partition

Found by an independent tester on real MySQL with GTIDs. A worker was paused during its initial snapshot and resumed after its successor had streamed changes. The partition stopped, although the clocks were equal.

An initial snapshot's read has no GTID, so `ChangeOrder` took it for another server's. It now precedes the partition's last record if its binlog position is lower and the source's time is no later.
`DebeziumSnapshotTest.dropsAnInitialSnapshotThatALaterRunHasReplaced` has the case.
