# Kafka: a changed topic setting ended a stop without a skip

Suspected in a model's review of another check, and shown on real programs. A partition had stopped at expired tombstones. Raising `delete.retention.ms` let it continue, with 30 rows where the source had 20.

**Cause.** Each retry asked the broker for the current settings, which restore no removed record.

**Fix.** The stop marks the cursor, and only a skip removes the mark. A stop under settings that were assumed without `DescribeConfigs` does not, so the grant still ends it.

**Test.** `DebeziumVersionsTest.gapStopsOnlyIfATombstoneMayHaveExpiredSinceThePartitionsEnd`.

**A change before the first stop.** Raising the setting between the compaction and the first read of its gap hid the loss too. The cursor now has `min_retention_millis`, the lowest setting seen since the partition's end was last reached, and a gap is judged by that.
A raised setting counts once the end is reached again. An earlier release ignores the field. The test is `gapStopsIfRetentionWasRaisedOrCompactionEndedWhileItWasUnread`.

**What remains.** Kafka keeps no history of a topic's settings, so one that is lowered and raised again while no node reads the topic hides the loss.
The reader then has the same records, gaps and settings as after a harmless compaction. The only safe rule is to stop at every gap after any downtime, which would stop each compacted topic at each restart.
`DebeziumVersionsTest.gapStopsIfRetentionWasLoweredAndRaisedWhileItWasUnread` is expected to fail.
