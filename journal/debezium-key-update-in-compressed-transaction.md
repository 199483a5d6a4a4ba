# Debezium: a restart in a compressed MySQL transaction lost a row

Found by an independent model tester, on real MySQL with three partitions. One restart among single-row key updates left 9,999 of 10,000 rows, without a stop.

**Cause.** The events of a compressed transaction share an offset, and each counts its rows from 0. [The check of omitted creates](debezium-restart-in-key-update.md) took an earlier create in another partition for that of the last delete.

**Fix.** At one offset, the connector's time orders the changes of a run. Another run's create with the delete's row index may be a replay, so it does not count as having passed the delete.

**Test.** `SplitUpdatesTest.checksAnUpdateInACompressedMySqlTransaction`.
