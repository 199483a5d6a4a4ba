# Kafka: an accepted skip did not end a stop at an unavailable dead-letter topic

Found by an independent model tester, on real brokers. A skip got 204, and the partition stayed stopped.

**Cause.** It is a regression of [binding a skip to its stop's reason](kafka-repeated-skip.md). The reason had the producer's elapsed milliseconds, so a retry looked like another stop and withdrew the skip.

**Fix.** The reason has only the type of the producer's exception.

**Test.** `DeadLettersTest.timeoutsOfDifferentDurationsHaveOneStopReason`.

**Cost.** The stop lacks that exception's details, such as the size of a record that is too large.
