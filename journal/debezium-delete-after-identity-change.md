# Debezium: a deleted row returned after a change of the replica identity

Found by a model that read [the check of incremental snapshots](debezium-incremental-snapshot-without-old-record-keys.md), and then shown on real PostgreSQL with `message.key.columns`.
The identity returned from `FULL` to the default, and a row that was deleted within a snapshot's window came back.

**Fix.** A delete whose old row has only the primary key stops a partition that has had an update with more, if the record key has another column. `DebeziumSnapshotTest.stopsAtADeleteWithoutItsRecordKeyAfterAnUpdateWithAnOldRow` shows it.

**Cost.** Under such a record key, the delete of a row whose other columns are all zero, NULL or defaults has the same record, and needs one skip in its partition.

**What remains.** The delete may be in a partition that has had no such update; `restoresNoDeletedRowAfterTheReplicaIdentityReturnsToTheDefault` is expected to fail. Consulting the other partitions' cursors was not built.
