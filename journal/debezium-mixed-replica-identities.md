# Debezium: a deleted row returned from a table with mixed replica identities

Suspected in a model's review, and shown on real PostgreSQL with `message.key.columns`. One source partition had `FULL` and another the default. After a delete in the first, a row of the second was deleted during an incremental snapshot, and came back without a stop.

**Cause.** A delete [confirms the old record keys](debezium-incremental-snapshot-without-old-record-keys.md), but only an update enabled [the checks that notice their absence](debezium-delete-after-identity-change.md).

**Fix.** Such a delete now enables the check of deletes. If it has the whole old row, it also enables that of updates; under an identity index, they rightly lack one.

**Tests.** `DebeziumSnapshotTest.stopsAtAChangeWithoutItsOldRecordKeyAfterADeleteWithIt` and `stopsOnlyAtADeleteWithoutItsRecordKeyAfterADeleteWithPartOfTheOldRow`.

**Cost.** Under such a record key, one skip for the delete of a row that has only zeros and defaults, or for an update that changes nothing under an identity index on all columns.

**What remains.** The change may be in a Kafka partition that has had no old row, as after a return to the default identity.
