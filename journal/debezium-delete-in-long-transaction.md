# Debezium: a delete without its record key in a long transaction

Found by an independent model tester, on real PostgreSQL with `message.key.columns` and three partitions. A transaction inserted and deleted a row while another session committed 5 MB. The row stayed, without a stop.

**Cause.** Under the default replica identity, the delete's record key has a placeholder, so it goes to another partition. Over 4 MiB before the previous commit, all creates share a version that wins over all deletes.
Only updates stopped there.

**Fix.** Such a delete stops the partition, unless its schema and old row show its record key. A higher version would instead lose a row that is deleted and inserted again.

**Test.** `DebeziumKeyTest.stopsAtADeleteWithoutItsRecordKeyInALongTransaction`.

**Cost.** Without schemas, these deletes also stop under `REPLICA IDENTITY FULL`.
