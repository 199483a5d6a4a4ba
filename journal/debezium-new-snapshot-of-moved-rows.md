# Debezium: a new snapshot of rows that had changed their partition

Found by an independent model tester, on real PostgreSQL with `message.key.columns` and three partitions. The connector lost its position, the rows' sellers changed, and a new snapshot was accepted. Two of 30 rows kept their old values.

**Cause.** A read got the highest version of its own partition, which was below the row's version in its earlier one.

**Fix.** If an earlier run has written to the topic, the snapshot's first read in a partition raises its versions to the snapshot's position, and above the other partitions' versions from before that run.

**Test.** `DebeziumKeyTest.appliesANewSnapshotOfARowThatHasMovedToAnotherPartition`.

**Cost.** A delete in the stream's first transaction stops as unordered if it was logged before the snapshot's position.
