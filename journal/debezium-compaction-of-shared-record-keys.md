# Debezium: compaction of a record key that rows share

Found by an independent model tester, on real programs with `message.key.columns=seller` and a compacted topic. While the node was down, a seller got 20 orders; 18 never arrived.

**Cause.** A gap was taken to hide only records that a later one of their row supersedes. Compaction keeps one record for each seller.

**Fix.** After a gap in a compacted topic, a record whose key lacks a column of the primary key stops the partition. A skip lasts until the partition's end.

**Test.** `DebeziumKeyTest.stopsAtAGapInACompactedTopicWhoseRecordKeyLacksThePrimaryKey`.

**Cost.** Transaction markers in such a topic stop a lagging partition too.
