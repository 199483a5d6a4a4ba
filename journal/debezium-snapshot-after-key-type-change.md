# Debezium: a snapshot after a change of the key's type

Found by an independent model tester, on real programs. After `ALTER id TYPE bigint` on three partitions, two incremental snapshots left 2 of 30 rows without an added column's value.
`DebeziumFaultModelTest` had shown the same cause as an earlier state, at seeds 721 and 3219.

## Cause

A read got the highest version of its key's new partition, which can be below the key's version in its old one. A replaced run's blocking read had a version as low.

## Fix

A read raises its partition's versions to [its position](debezium-read-positions.md), and has its layout checked like a change. A replaced run's blocking read gets its position's version.
`DebeziumKeyTest.appliesAReadOfAKeyThatItsNewTypeMovesToAQuietPartition` shows it, and the model has those seeds.
The first attempt also raised the version of a replaced run's later reads, which reverted a row at seed 1254.

## What remains

A replaced run's incremental read keeps a low version, so its row can show an earlier state until the lagging partition has caught up, or replace a blocking snapshot's later value until the waiting changes are written.
Those are 4 of 6,000 seeds, all of which failed before too, and the model has each as an expected failure. Its position's version would be higher than an operator's delete after a truncate, which is a lasting error.
Without the positions of reads, which Debezium 3.7.1 sends, at least seven more seeds fail; 2262 and 3219 are expected failures.
