# Kafka: compaction hid a restored broker

Suspected in a model's review of [the first fix](kafka-restored-broker.md), and then shown on a real broker. It was restored and grew past the cursor, and compaction removed the offset of the last read record. 99 of 350 rows were passed without a stop.

**Fix.** The cursor also has the highest timestamp of the records that it has read. If its last record is absent, the reader asks the broker for the first offset with a later timestamp.
If that is before the cursor, it fetches from there, and stops at a committed record with such a timestamp. The offset alone would not do, because transaction markers and aborted records have timestamps too.

**Tests.** `KafkaFaultTest.restoredBrokerStopsThePartitionAfterCompactionOfTheLastReadOffset` and `PartitionReaderTest.rechecksTheOffsetsBeforeACompactedLastRecordOnce`.

**What remains.** The restore is missed if no new record before the cursor has a timestamp above all that were read, as when producers set old timestamps; `PartitionReaderTest` has the expected failure.
An exact check needs a digest of each read record, since compaction may leave any subset. [Requiring a later record with the absent record's key](kafka-restored-broker-with-old-timestamps.md) narrows the case.

**Cost.** One request at a reconnection after such a compaction. A transactional topic with old timestamps may be fetched again from its first marker.
