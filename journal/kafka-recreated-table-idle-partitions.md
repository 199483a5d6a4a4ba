# Kafka: a table that was created again lacked the idle partitions

Found by an independent tester. After `DROP TABLE` and `CREATE TABLE` on two nodes, the table had 301 of 601 rows, with a lag of 0 and no stop.

**Cause.** `DROP TABLE` removes the table's cursors. A node noticed that only when one of its commits was refused, and a node whose partitions got no record committed nothing.

**Fix.** Between commits, each reader compares the lake's cursor with the one that it last submitted, and an idle reader whose cursor differs is opened again. The table fills without any new record.

**Test.** `KafkaProgressTest.tableThatIsCreatedAgainGetsTheIdlePartitionsOfEveryNode`.

**Cost.** One string comparison for each partition and commit interval. No format changes.
