# Kafka: a deleted topic stalled the others

Found by an independent model tester, on three real brokers. After one consumed topic was deleted, no row of the others arrived, while the node stayed ready and showed no lag.

**Cause.** Opening the deleted topic's partitions failed before each poll, so the consumer never noticed the deletion, and kept them.

**Fix.** A node is assigned only the partitions of the topics that it can describe, which it tries every 3 s, and reports the others.

**Test.** `KafkaFaultTest.deletedTopicDoesNotStallAnother`.
