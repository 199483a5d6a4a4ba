# Kafka: a changed topic setting ended a stop without a skip

Suspected in a model's review of another check, and shown on real programs. A partition had stopped at expired tombstones. Raising `delete.retention.ms` let it continue, with 30 rows where the source had 20.

**Cause.** Each retry asked the broker for the current settings, which restore no removed record.

**Fix.** The stop marks the cursor, and only a skip removes the mark. A stop under settings that were assumed without `DescribeConfigs` does not, so the grant still ends it.

**Test.** `DebeziumVersionsTest.gapStopsOnlyIfATombstoneMayHaveExpiredSinceThePartitionsEnd`.

**What remains.** Kafka keeps no history of a topic's settings, so a change between the compaction and the first read of its gap hides the loss. So a sufficient `delete.retention.ms` is a stated requirement.
