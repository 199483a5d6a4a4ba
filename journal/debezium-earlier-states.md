# Debezium: rows at earlier states

Found by an independent model tester, on real programs: after a blocking snapshot, an amount went from 100 back to 1 until the stream had caught up.

## Blocking snapshots

Their rows have the position of the paused stream, so the older changes that followed looked newer. Changes up to the snapshot's time, plus 250 ms, now wait in the cursor.
That first fix had two holes:

| hole | found by | fix |
| --- | --- | --- |
| If the signal was the stream's first transaction, the rows had no previous commit, like those of an initial snapshot. | One of three runs on PostgreSQL | A later snapshot in the same partition counts as blocking. |
| After a restart the snapshot sets no isolation level, so a table's rows can be much later than the transaction's time. | Reading Debezium's source | The wait extends to the connector's time of the first read. |

`DebeziumFaultTest` and `DebeziumFaultModelTest` show them.

## A replay that pauses

Waiting rows are written after 3 s of silence, or a quiet table would never get them. On real programs, that brought back a deleted row whose update was replayed behind its tombstone.
An update cannot directly follow a tombstone, so it now waits without a timer.

The rest has no fix in the records. After a tombstone, a replayed create whose delete is still to come equals a new create that the previous run never sent, and likewise
for a change around a snapshot's time. One history needs the row written, the other not, and no further record need arrive in the first. `DebeziumModelTest` has the expected failure.

Dropping the changes that are clearly before a snapshot was rejected. A commit can be invisible for long, as under synchronous replication, so a passing error would become a lasting one.
For the same reason, rows beyond the cursor's size are written early.
