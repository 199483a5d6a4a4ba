# Debezium: a restart within a key update lost the row

Found by an independent model tester, on real PostgreSQL and MySQL with the example connectors. Three graceful restarts during an update of 20,000 primary keys lost 2 and 3 rows, without a stop.

## Cause

Debezium sends a key update as a delete, a tombstone and a create with one source offset. If a task stops after a batch that ends before the create, that offset is committed, and the next run skips the rest.
The topic itself lacks the row; [Debezium's fix](https://github.com/debezium/debezium/pull/7945) is not in 3.7.1. The delete has the new key but not the new values, so a consumer can only stop.

## Fix

Each cursor has the last change of its last eight runs (`SplitUpdates`). A partition stops if all of these hold:

1. A run's last change there is a new delete with the header `__debezium.newkey`, and no replay has completed it.
2. That run has sent nothing later to any partition, by position or by the connector's time, and another run has.
3. Every cursor has reached an end offset that was fetched at a later check (`SplitUpdateCheck`), so the create is not in a lagging partition.

The check runs every 3 s and holds back no record, so an ordinary restart causes no stop or delay. Stopping at once, until a cursor showed the create, was rejected: every backlog would log errors.
Computing the create's partition was rejected too, because the header has another encoding than the key.

`SplitUpdatesTest` and `KafkaFaultTest.keyUpdateWithoutItsCreateStopsThePartition` show it.

## What remains

- Until the table's next change, the records equal those of a connector that is about to repeat the update.
- After missing offsets in a compacted topic, they equal those of a create that a later change has replaced. `SplitUpdatesTest` has the expected failure.
- If a partition has eight later runs before the check, the run is forgotten.

## Cost

A cursor grows by one position for each of those runs. The operator must send a skip and take a snapshot.
