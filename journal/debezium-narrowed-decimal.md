# Debezium: ALTER TABLE rounded stored values

Found in a model's review of the known issues, and shown on real PostgreSQL and MySQL. After a change from `decimal(10,3)` to `decimal(10,2)`, the source had 1.23 and the lake 1.234, without a stop.

Debezium sends no record for the rewritten rows, but the schema of the next change has the new scale. The cursor now has the most fraction digits of each column's values (`DecimalScales`), and a later change whose decimal or integer type has fewer stops the partition.
Stopping at every new type was rejected, because widening is common and changes no value. `DebeziumSettingsTest.stopsAtATypeThatCannotHoldAnEarlierDecimal` shows it.

**Cost.** One skip in each such partition, also if a snapshot has already repaired the rows. The effect on throughput was not measured.

**What remains.** The check needs schemas, and values that were read since the upgrade. `USING amount + 1` leaves the schema as it is, so no record shows it. [Timestamps](debezium-narrowed-timestamp.md) have the same check.
