# Kafka: the skip after a broker's restore passed unread records

Found by an independent tester. A broker was restored to 5 records after the lake had read 25, and got 10 new ones. The skip continued at offset 15, so those 10 never reached the table.

**Cause.** The skip trusted the divergence in Kafka's `LogTruncationException`. A restored broker uses its leader epochs again, so that offset was only the log's end.

**Fix.** The skip always continues at the oldest record, also for a cursor that an earlier release has marked. The epochs cannot tell a restore from an unclean election.

**Test.** `KafkaFaultTest.skipReadsTheNewRecordsOfARestoredBrokerThatEndsBelowTheCursor`.

**Cost.** After an unclean election the whole partition is read again too. With offsets as versions, its keys pass through their earlier states meanwhile.
