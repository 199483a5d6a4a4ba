# Debezium: deferred rows exhausted the heap

Found by an independent model tester. With exactly-once Connect, 96 partitions and an incremental snapshot, three nodes of 512 MiB each exited, and the lake reached 545 and 686 MB.

Transaction markers look like compaction, so every read was deferred, up to 256 KiB in each cursor, and a commit has each cursor twice. Now a node's Debezium partitions share
512 KiB for reads, and 4 MiB for the changes of a replay; one partition still has at most 256 KiB. The same run then had no exit, took 25 s, and the lake reached 163 MB.
`DebeziumFaultTest.boundsTheCursorsOfManyPartitionsDuringASnapshotWithGaps` shows it.

With more than 16 partitions, a replay after missing offsets reaches its limit sooner, and stops if its rows cannot be ordered by position.

A second tester found that a row written after 3 s was written again, with a higher version, at the partition's next change, which undid an operator's delete after a truncate.
It is now written once. And below the positions before a restore, all upserts shared one version, so an operator's delete hid a later insert; each transaction now gets a higher one.

Such a row also kept its values in the cursor until the partition's next change, where an erasure did not reach. Only its key stays now. A row of an unfinished
replay has its values there, and [an erasure removes them](erased-value-in-kafka-cursor.md).
