# Kafka: Avro times ignored Kafka Connect's unit

Found by an independent tester. A flattened Debezium row had a `Timestamp` and a `MicroTimestamp`, the topic had `--kafka-epoch-unit microseconds`, and 2027-01-05 was stored as 1970-01-21.

**Cause.** Connect's Avro converter names those types in `connect.name`, and the reader knew only `logicalType`.

**Fix.** Such an integer is converted by the code that converts it in a Debezium envelope, if its column is a date or a time. Any other column still gets the number, as a `BIGINT` version needs.
The same tester found that `big-decimal` stopped a partition; it is now read. A `local-timestamp` still does not fit a `TIMESTAMPTZ`, since it has no zone, and the manual says so.

**Tests.** `RecordMappingTest.readsATimeInTheUnitOfItsConnectName`, `RowDecoderTest.givesAvroValuesTheirExactText`.

**Cost.** One property lookup for each integer.
