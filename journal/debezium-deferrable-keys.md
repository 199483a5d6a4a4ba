# Debezium: DEFERRABLE keys and replica identities

Found by independent model testers, on real PostgreSQL.

| case | cause | fix |
| --- | --- | --- |
| 8 of 20 exchanged rows lost on three partitions | A move was recognized by its delete and create, which are in different partitions. | The create's header `__debezium.oldkey` marks it. The arriving and the leaving row share a key, and so a partition. |
| `SET id = id + 100` lost 100 of 200 rows without a stop | The stop needed a displaced key among the last 64. | The cursor keeps the range of all arrived keys. A delete in it stops once one was forgotten. Moves to unused ranges pass. |
| An insert onto a key whose row is deleted later in the transaction (by reading) | Only moves were recorded. | Inserts are too. A differing old row stops the partition, since a column change can cause it as well. |
| A delete was dropped under `message.key.columns` | Rows were identified by the record key, which several share. | By the primary key. |
| Under `REPLICA IDENTITY USING INDEX`, deletes went to key 0 | A zero key counted as a placeholder only beside another logged column. | It also stops if no row of the partition has had such a value in that column. |

`DebeziumKeyTest` has each. The shift now ends in a stop, with the rows that had moved.

A second tester found regressions of that fix, all with ordinary keys:

| case | cause | fix |
| --- | --- | --- |
| A transaction with a key change, inserts and `ADD COLUMN` lost 11 changes without a stop | The old rows had another column, so they looked displaced. | A change of the columns clears the arrivals: PostgreSQL refuses `ALTER TABLE` while two rows share a key. Only the delete at a moved row's key is dropped; other differences stop. |
| Renaming 100 text keys stopped the partition | Their range was that of their hashes. | It is that of their text. Over 64 moves to random keys among the old ones still stop. |
| Under `message.key.columns`, an exchange through a temporary key was dropped | A change of the primary key is then one update, which was looked up by its new key. | It leaves its old key, and arrives at the new one. |
| Changing that column in 200 rows stopped the partition | The header of a new record key counted as a move. | Only if the record key is the primary key. |

## What no record shows

- A row that moves to a key and on, or is deleted there, gives a create and a delete with equal values. So does a row that displaces an equal row, or passes through an occupied key.
  Only the key's earlier state tells them apart, and the consumer has no state by key. Stopping would halt the common exchange through a temporary key.
  A later tester lost two rows that way on real PostgreSQL; `DebeziumKeyTest` has the expected failure.
- Under `REPLICA IDENTITY USING INDEX`, an update of the primary key alone is one `u` with the new key and no old row, like any other update.
  Only [the partition's earlier keys](debezium-key-update-outside-identity.md) can reveal it.
  `replica.identity.autoset.values` would prevent it, but [can break the source's writes](debezium-settings.md).

For the first, two designs were rejected by reasoning:

| option | result |
| --- | --- |
| Keep an arrival in the cursor until its transaction ends, and drop it with its delete | Right in both histories. But a resent create relies on losing to that delete in the lake, so rows of ordinary keys could return. Each key change in a quiet table would also hide its row for 3 s. |
| Stop at such a pair once an exchange has shown that the key is `DEFERRABLE` | Stops every later temporary key, and misses a table's first such transaction. |

Two needless stops under `message.key.columns` and an identity index on that key were a tester's leads. `DebeziumKeyTest` has both as expected failures, and each has the records of a loss:

| stop | the other source |
| --- | --- |
| The delete of a row whose id is 0 | One whose identity is the other column alone, and whose row has another id |
| The delete of a row that its transaction has moved | One with `FULL` and a `DEFERRABLE` key, whose displaced row has zeros in the other columns |
