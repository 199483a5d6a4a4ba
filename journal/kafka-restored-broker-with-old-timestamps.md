# Kafka: old timestamps hid a restored and compacted broker

Found in a model's review of [the timestamp check](kafka-restored-broker-after-compaction.md), and shown on a real broker: the new records before the cursor were passed without a stop.

**Cause.** Compaction had removed the last read offset, and no new record before it had a later timestamp.

**Fix.** Compaction removes a record only for a later one of its key. The cursor has the hash of its last record's key, unless that is a tombstone. If the record is absent and the partition ends without its key, the partition stops as truncated. A skip of lost offsets or expired tombstones ends the wait.

**Test.** `KafkaFaultTest.restoredBrokerStopsThePartitionAfterCompactionOfTheLastReadOffset`.

**Cost.** A JSON topic stops too if the key's unread tombstone has expired.

**What remains.** The records after the cursor are applied before the stop. The restored log may also get a new record of that key; `PartitionReaderTest` has the expected failure.
