# Debezium: a paused worker's initial snapshot restored deleted rows

Found by an independent tester on real PostgreSQL and MySQL. A worker was paused during its initial snapshot, five rows were deleted, and its successor took the snapshot again. When the first resumed, the lake had 31 rows and the source 26.

A replaced run's reads had version 0, which fills every absent key, and no run sends a delete from before the successor's snapshot.

Such a read is now dropped if its position and its source time precede the partition's last record. Its run had not committed the snapshot's end, so a later run repeats the snapshot; or it is a second copy.
By reading, the replaced run's queued inserts had the same effect, so its changes from over a second before the partition's first reads are dropped too.
Reads at the same position still apply, because their run may be the later one with a slow clock. `DebeziumSnapshotTest` has the cases.

## What remains

If the successor has sent nothing to a partition, the late reads equal those of an ordinary initial snapshot; the test has the expected failure.
The other partitions' cursors would show the successor only if they have committed its records by then, and never for a table that it found empty.
