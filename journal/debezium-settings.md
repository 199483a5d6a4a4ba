# Debezium: settings that changed or lost rows

Found by an independent model tester, on real programs: with Debezium's defaults, 2^64 - 1 became -1 and a truncate was lost. A zero date became 1970-01-01.
The manual listed more such settings, and the node checked none of them.

## What the records show

| case | evidence | effect |
| --- | --- | --- |
| A wrapped `BIGINT UNSIGNED` | The example now sets `column.propagate.source.type`, so the schema has the source's type. | A negative value of an unsigned column is invalid. |
| The same, without that type | A wrapped value is a negative `int64`. | The first one in a column stops the partition. Records with the example's header pass, so that release 2's example keeps working; it has always set the precise mode. |
| A zero date in a `NOT NULL` column | It is sent as the epoch. | The first one in a column stops the partition. |
| NULL replaced by a default, without schemas | `source.snapshot` of a change is `"false"` instead of NULL. | The first value of a nullable column stops the partition. |
| A key update under `REPLICA IDENTITY USING INDEX`; a custom placeholder | An update with its whole old row has neither problem. | An update without an old row stops the partition if its table has had one. |
| A lag above `delete.retention.ms` | Missing offsets, the time of the record before them, and the topic's configuration. | The partition stops. |

`DebeziumSettingsTest` has the first five, and `KafkaFaultTest.expiredTombstoneStopsThePartition` the last.

For a while the example set `replica.identity.autoset.values=.*:FULL`, which fixed both cases of the replica identity on real PostgreSQL. A second tester found that PostgreSQL 18
then refuses every update and delete of a table with a generated column. That outage of the source is worse, so the setting is gone.

## What no record shows

In each row, two sources with different contents give the same records, so no consumer can be right for both.

| case | the other source |
| --- | --- |
| A skipped truncate; a cascade that InnoDB does not log; a commit that a failover lost | One in which another table's transaction took those positions, and the rows remain |
| MySQL's `TRUNCATE PARTITION`, or an update that `binlog_row_value_options=PARTIAL_JSON` logs in part; a later model tester found that Debezium sends neither to the table's topic | One without that statement |
| `XA ROLLBACK` after `XA PREPARE` | One with `XA COMMIT`: MySQL logs the rows at the prepare, and Debezium sends neither statement |
| A failed conversion; a zero date that becomes NULL or a default; an adjusted year; a skipped hour | One that has the value that was sent |
| A key update or a custom placeholder, if the identity was never `FULL` | One with the default identity, in which the new key's row existed, or has that text |

A header in which the connector declares its settings was rejected: it is a second copy that can be as wrong, and requiring it would stop every topic that follows
the released manual. Looking up each updated key would reveal a key update, but not in a topic that begins without a snapshot, or after expired offsets.
`DebeziumSettingsTest`, `DebeziumOrderTest` and `DebeziumFaultTest` have expected failures for these.

The connector's other topics were compared too, on MySQL 9.6 and Debezium 3.7.1 with `provide.transaction.metadata=true`:

| statement | schema change topic | transaction topic |
| --- | --- | --- |
| `XA ROLLBACK` | Nothing | The same as for `XA COMMIT` |
| A cascade within InnoDB; an update with partial JSON | Nothing | A transaction without events, as for an uncaptured table |
| `TRUNCATE PARTITION`, `DROP PARTITION` | The statement | Nothing |

So a node that also read the schema change topic could stop at MySQL's DDL. That was not built: it needs another subscription and permission, and a parser of that DDL. PostgreSQL has no such topic.
The example cannot route the statement to its table's topic either: only the record's value names the table, and Kafka's own routers and predicates do not read fields of the value.

## Cost

A real 1970-01-01 in a `NOT NULL` MySQL column needs one skip in each partition, as does a negative `BIGINT`
from a connector with neither source types nor the header. A compacted topic also stops if an aborted transaction follows a silence longer than `delete.retention.ms`.
