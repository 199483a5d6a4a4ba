# Debezium: a false stop on MySQL Group Replication

Found by an independent model tester, on a real group of two members. After the primary had moved and returned, a restart of the connector stopped the partition with "the source's log went back".

**Cause.** Members take the numbers of one GTID origin from blocks: 7, then 1000001, then 8. A number below the highest counted as new only within a run.

**Fix.** The cursor keeps the last 16 ranges of numbers that it has passed (`GtidBlocks`). Once several server ids have used an origin, a number outside them is new if its time is the latest, or if it continues the latest range.
Otherwise it stops the partition. A number within a range remains a repeat, or a restore by its time.

**Test.** `DebeziumOrderTest.followsTheGtidBlocksOfAReplicationGroupThroughRestarts`.

**Cost.** A partition that has seen only one member, or the higher block only before the upgrade, still stops once: a restored server gives the same records.
