# Kafka: a repeated skip passed another stop

Suspected in a model's review of the code, and then shown on real PostgreSQL and Debezium. A skip was sent twice, 10 s apart. The second passed a truncate that arrived later; in another run it dropped a record whose column the lake still lacked.

**Cause.** A skip named only an offset, and most of Debezium's skips leave the offset as it is. The mark stayed on the cursor until the next stop there, whatever its cause.

**Fix.** The cursor has a hash of its stop's reason, and a skip ends only that stop. Without a stop, the request gets 409. The logged position of a further stop at one offset has `skip_count`, so a copy of the first request gets 409 too.
A node logs and counts a stop once the cursor has committed it, so a skip that follows the log line is never early.

**Test.** `KafkaFaultTest.repeatedSkipPassesNoOtherStop`.

Letting the consumer withdraw an unused mark was rejected by reasoning: the next record may arrive first, or while no node runs.

**Cost.** One commit for each stop. A script that builds the body from four fields, instead of sending the logged position, gets 409 at a second stop of one offset.
If the reason's text changes before the skip applies, as when more offsets expire, the node logs the new one and needs another skip.
