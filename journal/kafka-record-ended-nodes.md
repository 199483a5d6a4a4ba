# Kafka: one invalid record ended every ingest node

Found by an independent tester. A Debezium record with the number `1e99999999999` ended three nodes in turn, and again after each restart, once it was skipped or copied to the dead-letter topic.

**Cause.** Passing an invalid record parses it again to learn whether it was a delete. That caught only Jackson's own exceptions, and Jackson throws `NumberFormatException` here.

**Fix.** No failure of that second parse matters. Any unexpected exception of a record's decoder or parser now stops its partition, where a skip can pass it.

**Test.** `DebeziumVersionsTest.skipsARecordWhoseNumberExceedsEveryDecimal`.

**Cost.** None.
