# Debezium as a record format

## Problem

Releases 1 to 3 tried to make a table equal the database behind a Debezium topic. Commit 0a9004d has that code, and a journal entry for each of its 50 repairs.

| attempt | why it failed |
| --- | --- |
| Release 1: the source position is the version | A position is not the commit order. PostgreSQL logs an insert before it waits for the unique check, a key change is a delete and a create at one position, and a MySQL replica has its own files. Both databases lost rows before the first fault. |
| Release 2: the partition's order decides, and positions prove a repeat | Producer retries, paused workers, compaction and failovers each gave repeats that no position proves. |
| Release 3: also infer the connector's runs, snapshots, key moves and replays, and let doubtful rows wait in the cursor | 4,100 lines, 37 expected failures, and 13 known wrong results. After partition DDL and a rewriting `ALTER`, the source summed to 15,001 and the lake to 201. |

Most of those results cannot be decided: Debezium never sent the information, or compaction removed it, so two databases with different rows give the same records. The wrong guess was that one more rule would close the list.
[Direct sources](../docs/sources.md) read the database's log instead, and a topic now promises only that the table equals it.

## Versions

A column needs no state. An offset orders a key's records only while they share a partition, so each way in which a key can move is checked:

| the key moves by | check |
| --- | --- |
| Added partitions | The cursors have the count. |
| Partitions added before the first read; another partitioner | Each record must be where the default partitioner puts its key. |
| Another record key, or another schema of it | The key must be the primary key, and the cursors have a hash of its schema. |
| A recreated, restored or second topic | The topic's id, the [last record](kafka-restored-broker.md), and the table's other cursors. |

All have one recovery: a skip raises the partition's base by 2^44 above every base of the table. Refusing the skip after added partitions was the first plan, because the old layout's unread records would beat the new one's.
The partitioner check rejects exactly those records, so the skip is right. `DebeziumVersionsTest` draws such events at random, and compares the table after each.

Exactly-once support is required for offsets: after a paused worker resumed, the topic's last records were wrong for 4,890 keys without it, and for none with it (2 runs).
A connector that restarts within a key update can still omit the create from the topic.

## The upgrade

Stored versions are source positions, up to 2^60 and more, so they would beat offsets and most columns forever, deletes included.

| option | result |
| --- | --- |
| Require a new table | Loses the rows that the topic no longer has, and every view must be built again. |
| Switch to offsets unasked | A connector without exactly-once support would take rows back silently. |
| Read the topic again from its start | Rows return to earlier states meanwhile. |
| **Stop until offsets are declared, and continue at the cursor above the old versions** | Chosen. |

The base is 2^62, or 2^44 above the highest version in the table's cursors if that is more, which also covers corrections by hand. Rows that wait in an old cursor are each the last record of their key, so they are written first, just below the next offset.
The stop has no skip, because nothing can make a column's versions follow the stored ones.

## Expired tombstones

A missing offset may have had a tombstone only if `delete.retention.ms` has passed since the node last knew the partition's end. Release 3 took that time from record timestamps, so an idle transactional topic stopped at its next marker.
The node now asks for the end offset ten times in each retention period, at least hourly, and records the time of a request once it has read that far. The lag of the last fetch would not do: it is stale after a pause.
The first version waited for that offset. With one partition's only broker down, each request timed out and rewound all of the node's partitions, so a healthy topic committed nothing in 56 s. No thread waits for it now.

## A gap after two workers were killed

`DebeziumDifferentialTest.lakeEqualsMySqlAfterLostResponsesAndAPausedWorker` failed once: the lake lacked an update of a key and an insert, both from the moment at which the two workers ended. Every later row arrived.
There the cursors pass ten offsets with one row, a minute later, which is how an aborted transaction looks. So the connector probably resumed behind changes that it had never committed, and the table equalled its topic.
That is not proved, because the test deletes its broker. It should compare the lake with the topic's committed records before it compares them with the database.
