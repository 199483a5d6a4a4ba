# Kafka: a changed topic setting ended a stop without a skip

Suspected in a model's review of [the handover check](debezium-handover-with-clock-skew.md), and shown on real programs. A partition had stopped at expired tombstones. Raising `delete.retention.ms` let it continue, with 30 rows where the source had 20. Raising `min.compaction.lag.ms` ended the handover's stop too.

**Cause.** Each retry asked the broker for the current settings, which restore no removed record.

**Fix.** A stop stores the settings that its checks used in the cursor. Until the partition's end is reached, checks use the lower of those and the current values. Settings that were assumed without `DescribeConfigs` are not stored, so the grant still ends such a stop.

**Test.** `KafkaFaultTest.laterCompactionSettingsDoNotEndAStop`.

**Cost.** A stop at transaction markers needs a skip, also after the setting was raised.

**What remains.** Kafka keeps no history of a topic's settings, so a change between the compaction and the first read of its gap hides the loss; `DeleteRetentionTest` has the expected failure.
