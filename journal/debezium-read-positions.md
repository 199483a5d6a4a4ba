# Debezium: a new run's snapshot was ignored

Found by independent model testers. A connector restarted on a worker whose clock was behind, or with an earlier type of the key. Its snapshot then changed no row of a quiet partition, without a stop.

## Cause

Such reads passed for those of a paused worker, because runs were ordered only by their ids and key encodings. The code and its models assumed that an incremental read has no position.
On Debezium 3.7.1 it has that of its run's stream: PostgreSQL's last commit in `sequence`, and MySQL's GTID, file and offset.

## Fix

A read whose position follows the partition's latest change, and every other run's read, is current: its run has sent all earlier changes, and nobody a later one.
Only a run that appeared before its successor stays fenced.
If the position is of another GTID origin or log, the partition stops. An incremental read that a concurrent run has overtaken gets its position's version.
`DebeziumFaultTest` and `DebeziumKeyTest` have the cases; without the positions, two of them remain expected failures. `DebeziumFaultModelTest` runs with and without positions.

A first version gave every read before the latest change its position's version. By reading, that would have ignored the snapshot after a restore of the source.
The model found two more holes: such a read replaced a blocking snapshot's later value, and a MySQL snapshot counted the distance to its position twice, which caused a false stop.

## What remains

If a paused worker resumes and its successor's id is also the earlier one, its unfinished replay can leave a row at an earlier state; `DebeziumFaultModelTest` has the expected failure.
The same records result if the run with the later id is the successor, and the paused one has overtaken it. That replay does finish, and must replace the waiting rows.
