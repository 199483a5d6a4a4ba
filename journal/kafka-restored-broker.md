# Kafka: a restored broker was not noticed

Found by an independent model tester. A broker was restored from a cold backup and grew past the cursor while the node was down, and 100 records were passed.

Only the leader epoch was compared, and a restored broker uses its epochs again. The cursor now has a hash of the last record's timestamp, key and value. A reader fetches
that record first, and stops if it differs, if another record lies before the cursor, or if the log ends there. A paused node could miss the restore as well,
so every new connection of the consumer repeats the check. A skip continues at the oldest record, because the point of divergence is unknown.

If compaction has removed that offset, [timestamps are compared](kafka-restored-broker-after-compaction.md); a cursor of an earlier release has no hash until its next record.
Each rebalance and reconnection fetches one batch again. `KafkaFaultTest.restoredBrokerStopsThePartition` shows it.
