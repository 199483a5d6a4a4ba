# Debezium: a key update outside the replica identity

Found by an independent model tester. Under `REPLICA IDENTITY USING INDEX` on another column, an update of the primary key left the old row in the lake, without a stop. It is partly fixed.

## Cause

PostgreSQL logs no old row, so Debezium sends one `u` with the new key. On PostgreSQL 18 and Debezium 3.7.1, `SET id = 2` on row (1, 7) under that identity, and on row (2, 7) under the default one,
gave equal keys, headers and payloads, apart from the table's name, positions and times. So the record alone cannot show it, and neither can a topic that lacks the key's history.

## Fix

A partition that has read every record since its initial snapshot keeps the range of each key column (`KnownKeys`), and stops at such an update outside it, as when a row gets the next id of a sequence.
`DebeziumSettingsTest` has the stop, and six histories that must not stop. After a filtered initial snapshot, a partition may need one skip.

## What remains

A new key between earlier ones passes, as does any in a partition without its whole history; `DebeziumFaultTest` has the expected failure. These were rejected by reasoning, not built:

| option | result |
| --- | --- |
| Every key, or a Bloom filter, in the cursor | Grows with the table, and each commit contains the cursor. |
| Looking up each updated key in the lake | Exact if the history is whole. But under the default identity every update would wait for a merge node, which answers single keys between merges. |
| Stopping at the first update without an old row | Stops every table with the default identity. |

A check of the catalog in the example's `database.initial.statements` was built, and tried on real programs. The connector then sent nothing for such a table, but retried without end, and its task stayed `RUNNING`.
That stall shows only in the worker's log, and the check misses a later `ALTER TABLE`, so it was removed.

The same check in `heartbeat.action.query` was tried on real programs too, because it sees a later `ALTER TABLE`. Debezium only logged its error: the task stayed `RUNNING`, and sent the key update.
