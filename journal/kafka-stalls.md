# Kafka: stalls and exits

Found by independent model testers, on real brokers.

| how it showed | cause | fix | test in `KafkaFaultTest` |
| --- | --- | --- | --- |
| None of 6,000 compressed rows of 40 kB loaded, and every metric read 0 | A poll had 5,000 records of any size. Its commit could never reserve memory, and overload was not counted. | A deserializer ends the poll at 3 MiB. The limit halves while commits are refused for overload, which counts as a failure after 10 s. | `loadsACompressedBacklogThatExceedsTheHeap` |
| A node that was cut off from the lake kept its partitions for 105 s | Readiness was checked only before joining. | After 10 s without a commit the node releases its partitions. It takes them again when it is ready, after 2 to 30 s. | `nodeThatCannotCommitHandsOverItsPartitions` |

No consumer property bounds decompressed bytes. A low `max.poll.records` would slow small records, so the deserializer throws, after which the consumer returns what it has
and repeats the record. The client logs each such exception, so that logger is off.

Overload does not make a node release its partitions, because the others would be refused too. After an outage of the whole store, ingest may resume up to 30 s later than before.
