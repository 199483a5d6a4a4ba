# Debezium: one partition's skip ended another's stop without raising its versions

Found by an independent tester. A topic of two partitions was recreated with one, and the broker was then restored. After the skip of partition 0, partition 1 continued by itself, and its updates lost to the recreated topic's versions: 4 of 8 keys stayed old.

**Cause.** Partition 1 learned of the recreated topic only from partition 0's current topic id, which the skip replaced.

**Fix.** A cursor already lists the topics that it has left. If that list has the current topic, it has returned, and each other partition with rows stops for the topics in between.

**Test.** `DebeziumVersionsTest.partitionOfARestoredTopicStaysStoppedAfterTheSkipOfAnother`.

**Cost.** None; the format is unchanged.
