# Debezium: an incremental snapshot undid concurrent changes

Found by an independent tester on real PostgreSQL, with `message.key.columns=seller,id` and the default `REPLICA IDENTITY`. A row that was updated during an incremental snapshot's window went back, and a deleted one returned, without a stop.

Debezium discards a chunk's stale read by its record key. That identity does not log the old `seller`, so the change has another key, and the stale read follows it.
Giving reads their position's version had widened the loss: before, the read lost if its partition was quiet.

No record has the position at which its window opened, so a stale read equals one that repairs a lost change. The partition now stops at the first such read,
unless a change in any partition of the topic has had its old record key, or an operator has sent a skip. `DebeziumSnapshotTest` has the cases.

| rejected by reasoning | why |
| --- | --- |
| Give such reads the lowest version | A repair or a backfill would silently do nothing. |
| Stop only after a change without its old key | That change may be in a partition that has not committed it yet, so the read would be applied first. |

Cost: one skip for each such topic whose identity is sufficient, if it has had no update or delete with an old row since it began or the node was upgraded.
The confirmation is never withdrawn. After a return from `FULL` to the default identity, the first update [or delete](debezium-delete-after-identity-change.md) stops its partition.
