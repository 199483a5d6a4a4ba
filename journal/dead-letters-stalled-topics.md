# Kafka: dead letters stalled the other topics

Found by an independent tester. With 12,000 invalid records and 2 ms to the broker, another topic's records waited 42 to 45 s, and 20,000 copies were written. A missing dead-letter topic delayed them by 35 s.

**Cause.** The consumer's thread waited for each copy in turn. It was silent for over 5 s, so the other node took its partitions, and its progress was discarded.

**Fix.** At the first invalid record of a fetch, the reader parses the rest with a copy of its position, and another thread sends all invalid records together. The cursor still passes a record only once its copy is confirmed.
The consumer's thread waits 2 s at most, and not at all after a timeout: the partition stops, and its retry finds the copies confirmed. In the same case the other topic took 1 s, and there were 12,000 copies (one run).

Passing the records first and holding back only the commit was rejected, because that commit has the other topics' rows too.

**Tests.** `DeadLetterBatchTest`, `KafkaProgressTest.invalidRecordsWaitForAMissingDeadLetterTopicWithoutHoldingBackOthers`.

**Cost.** The records after an invalid one are parsed once more. A copy that takes over 2 s is reported as a stop, which ends by itself.
