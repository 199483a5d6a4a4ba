# Debezium: ALTER TABLE rounded stored timestamps

Found in a model's review of [the check of decimals](debezium-narrowed-decimal.md), and shown on real PostgreSQL and MySQL. A change from `timestamp(6)` to `timestamp(0)` moved a row to the next day at the source, but not in the lake, without a stop.

**Cause.** Debezium sends no record for rewritten rows, and only decimals were checked.

**Fix.** `DecimalScales` also counts the fraction digits of seconds. A type's limit is its propagated source type's, or 3 for Debezium's millisecond type.

**Test.** `DebeziumSettingsTest.stopsAtATypeThatCannotHoldAnEarlierTimestamp`.

**Cost.** One skip in each such partition. The effect on throughput was not measured.

**The PostgreSQL example** lacked source types, so `timestamptz` to `timestamptz(0)` still passed, as a later review found. It now propagates those of timestamps, which adds about 200 bytes to the schemas of both row images for each such column.
On real programs, four narrowed types stopped, and two widened ones and a domain did not, through a snapshot and a restart. `DebeziumDifferentialTest.narrowedPostgresTimestampStopsItsPartition` uses the example.

**What remains.** Without source types, the schema is the same for every `timestamptz`, for 0 to 3 digits, and for 4 to 6.
