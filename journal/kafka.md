# Kafka ingest

## Offsets

Offsets in Kafka's own store cannot be committed atomically with a lake's entry, and a paused consumer can write after it has lost its
partition. Idempotency keys do not help, because the next consumer cuts other batches. So an offset is a
[cursor](loading.md) that moves in the same entry as its rows, if it is still where they began. The [assignment](kafka-assignment.md) only divides the
work, and every failure has one recovery: drop the uncommitted rows and seek to the cursors.

The consumer API does not expose topic ids, and continues in a recreated topic that has grown past the old offset. So the cursor has the id,
and the admin client checks it after each fetch and before its commit. The cursor also passes transaction markers:
otherwise retention on an idle topic deletes the marker, and a partition that lost nothing stops.

A skip is a mark on the cursor at one offset. A node option would need a restart and would stay in the configuration.

## Versions

See [Debezium as a record format](debezium-format.md).

Without a schema, `"1234"` is both a decimal and the Base64 of another one, and a timestamp's unit is unknown. Both are refused, with the
setting that removes the doubt. `PartitionReaderTest` has the recorded output of Debezium 3.7.1 on PostgreSQL 15; the MySQL records in the tests are written by hand.

## Speed

One thread fetches and parses the next commit while the last is in flight. It joins a poll's records into JSON Lines for the HTTP path's parser, and
goes through them one by one only after an error. Debezium records are rewritten as such lines through a Jackson tree; the schema before the payload is compared as bytes and not parsed again.

Measured as in [Loading files](loading.md#speed), with the broker on the same 6 vCPUs, 6 partitions, LZ4 and SASL:

| events/s | run 1 | run 2 | run 3 | share of HTTP |
| --- | --- | --- | --- | --- |
| HTTP | 324,000 | 380,000 | 308,000 | |
| JSON rows | 212,000 | 283,000 | 224,000 | 65, 75, 73% |
| Debezium without schemas | 88,000 | 89,000 | 99,000 | 27, 23, 32% |

A second series on the same loaded cores gave 140,000, 221,000 and 300,000 for JSON rows against 225,000, 306,000 and 314,000 over HTTP: 62, 72 and 95%.

Those figures are of release 1. Neither format was profiled. The likely limit is the one thread, so decoding partitions in parallel is the next thing to try.
A node without Kafka options loads no class of the Kafka client.

## Avro and nested fields

None of these options was timed.

| question | options | chosen, and why |
| --- | --- | --- |
| The decoder | The library's generic reader; or a walk of the writer's schema | The walk. The generic reader allocates the length that a corrupt record claims, and would end the node. |
| The way to a row | Write columns directly; or produce an event's JSON | JSON, so that one parser validates every value. It costs an encoding and a parse for each record. |
| A registry that is down | An invalid record; or a stop that no skip passes | The stop. An outage would otherwise send a whole topic to the dead letters. |

**Wrong guess.** I replaced each nested value that no column needs with null. `_deleted` is no column, so a delete in Avro's JSON form of a union became an upsert. An independent test found it.
