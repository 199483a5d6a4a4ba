# Debezium: versions of different partitions and topics

Found by an independent model tester. After MySQL's `MODIFY id BIGINT`, 21 of 60 rows were wrong; rows that moved to an archive table were lost; after a move to
a new server and topic, all 15 changes were ignored. A second tester lost an insert after a failover, with `message.key.columns`.

## Cause

Versions were only ordered within a partition, on the assumption that a primary key stays in one. But the record key contains its schema. With GTIDs each
partition had a base version of its own, and a new cursor knew nothing of the table's other cursors.

## The rule

A key stays in one partition while its *layout* is the same: the topic, the partition count and the encoding of the record key. Across layouts, only
source positions order its changes. So:

1. In a topic of several partitions, a transaction has the same version in each: its LSN, its binlog position, or 2^60 plus 128 times its GTID number.
   This needs no detection, so it also holds for a backlog in which partitions were added.
2. A partition's versions get ahead of that after a failover or a restore. At its first record in a new layout, it compares the version with its own highest and with
   those of the table's other cursors, and stops if one is ahead. A skip continues above them.
3. A repeat in an encoding that the connector has left never gets a new version, and waiting rows get theirs before the layout changes.
4. Two source tables have no order at all: a copy in one transaction and a delete in the next loses the row under any versions. The later topic stops.
   A skip declares that the keys are disjoint or the other topic has ended, and continues above its versions. Topics that begin at once are compared again every 3 s.
5. With another record key, a create stops after a failover, as a delete already did. A third tester lost a row in a quiet partition, whose own positions were below the new server's.
   So a new GTID origin counts too, and at a run's first change, another partition whose positions are ahead.

Refusing two topics at the node's start was rejected: it misses a topic that replaces another, and shards with disjoint keys are a valid use.
Versions from the commit time would need no stop, but would rest on the source's clock.

A third tester lost 10 of 10 tombstones to rule 3, after the key's type returned to an earlier one, and where a table's partitions share a topic. The encoding now omits
the schema's name. After a gap, a tombstone in any other encoding stops the partition. A fresh read makes its encoding current if its run sent the latest change.
Otherwise it may be from a run that is behind a paused worker, so [its position](debezium-read-positions.md) decides: in the model, applying every such read reverted rows, and a stop halted rebalances.

## Tests

`DebeziumKeyTest`, and `DebeziumFaultModelTest` with a change of the key's type. The model found that a waiting row outlived its layout and overwrote the moved key.

## Cost

A table with topics of several source tables stops once, also after the upgrade. Versions of MySQL topics with GTIDs and several partitions jump to 2^60.
