# Kafka: a deleted topic stalled the others

Found by an independent model tester, on three real brokers. After one consumed topic was deleted, no row of the others arrived, while the node stayed ready and showed no lag.

**Cause.** Opening the deleted topic's partitions failed before each poll, so the consumer never noticed the deletion, and kept them.

**Fix.** They stay closed, and are tried again every 3 s. The probe of the topics still reports the missing one.

**Test.** `KafkaFaultTest.deletedTopicDoesNotStallAnother`.
