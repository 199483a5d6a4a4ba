# Debezium: an incremental snapshot omitted rows that share a record key

Suspected in a model's review, and shown on real PostgreSQL with `message.key.columns=amount`. After the snapshot of 100 rows with 5 amounts, the lake had 6, without a stop.

**Cause.** Debezium sends one read of an incremental snapshot for each record key. The topic lacks the other rows, so a consumer can only stop.

**Fix.** An incremental read whose record key lacks a column of the primary key stops its partition, and the message recommends a blocking snapshot.

**Test.** `DebeziumSnapshotTest.stopsOnceAtAnIncrementalSnapshotWhoseRecordKeyLacksThePrimaryKey`.

**Cost.** No record shows that those columns are unique, so such a topic needs one skip in each partition too.
