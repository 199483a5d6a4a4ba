# Debezium: a compressed MySQL transaction across partitions

Found by an independent model tester, on real MySQL with `message.key.columns` and three partitions. A transaction deleted 30 rows and inserted them with other sellers. Two were lost, without a stop.

**Cause.** The version contained the row's index in its event. The events of a compressed transaction share one offset and each counts from 0, so a later create could get a lower version.

**Fix.** A delete gets the version of its offset's first row (`BinlogDeleteVersions`), also in a replay. It is in the partition of its row's last upsert.
If that upsert has the same offset, no version lies between it and a later create elsewhere, so the partition stops; a mere change of the record key passes.

**Tests.** `DebeziumKeyTest.keepsARowThatACompressedTransactionInsertsAgainInAnotherPartition` and `stopsAtTheDeleteOfAMovableRowThatItsCompressedTransactionHasInserted`.
