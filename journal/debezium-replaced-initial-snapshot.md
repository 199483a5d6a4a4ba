# Debezium: a paused worker's initial snapshot restored deleted rows

Found by an independent tester on real PostgreSQL and MySQL. A worker was paused during its initial snapshot, five rows were deleted, and its successor took the snapshot again. When the first resumed, the lake had 31 rows and the source 26.

A replaced run's reads had version 0, which fills every absent key, and no run sends a delete from before the successor's snapshot.

Such a read is now dropped if its position and its source time precede the partition's last record. Its run had not committed the snapshot's end, so a later run repeats the snapshot; or it is a second copy.
By reading, the replaced run's queued inserts had the same effect, so its changes from over a second before the partition's first reads are dropped too.
Reads at the same position still apply, because their run may be the later one with a slow clock. `DebeziumSnapshotTest` has the cases.

## A partition without the successor's records

There the late reads equal those of an ordinary initial snapshot, so they apply. The partition then [stops](debezium-table-emptied-between-snapshots.md), once other cursors show the successor's snapshot and its end.
Dropping them was rejected: those cursors may lag, and a snapshot that omits rows on purpose would lose the earlier ones. `DebeziumSnapshotTest.stopsAtAReplacedInitialSnapshotInAPartitionWithoutRecordsOfTheLaterRun` has the case.
