# The lake's DDL on the tables of sources and topics

A randomized test changed the lake's schema while PostgreSQL and MySQL wrote, on three nodes with kills and pauses. Each transaction stored digests of its rows in a mapped table,
so every readable view could be checked at every snapshot without a model of the database. Reading the code found the rest.

## A dropped column read as NULL in current rows

The old current rows answer until their replacement is ready, and they have the dropped column. The source no longer fills it, so they had NULL where the database had values.
The test saw that after two drops. `DROP x, ADD x`, the way to change a type, made it look like data of the new column.

| option | verdict |
| --- | --- |
| Fill the column until the switch | The database may have dropped it already, and a dropped column may be erased. |
| Refuse reads of the old rows at later snapshots | Needs a check in every read, and in pins, tags and the Iceberg publisher. |
| Refuse the `DROP` unless the rows are `RESET` | Loses their grant and their Iceberg table. |
| Recreate the rows instead of replacing them, as an erasure does | Chosen. No wrong snapshot exists. The rows get 503 during their backfill. |

The copy also compared the dropped column, and so rewrote every row that had a value. It now writes none.

## A wider type waited for a copy that needed it

A replacement waits for the copy of an added column, and ingestion keeps the former type until the switch. If the copy met a wide value, no resync could succeed.

| option | verdict |
| --- | --- |
| Let a gap hide only the views that read the added column | Not enough: current rows read every column, and a change's replacements switch together. |
| Never wait if a column is widened | Tiles get 503 during every such copy, although few meet a wide value. |
| Never wait for a stopped source | A `rebuild` would take the last figures from a source that stopped for any reason. |
| Do not wait for a stopped source whose views need a former type | Chosen. Those views get 503 from the switch until the resync ends. |

## Skipped fields that left a column empty

With `--kafka-skip-unknown`, a mistyped `--kafka-field` path stored NULL, and so did every record that still had a renamed column's former name. No record shows whether an absent
path is a mistake, and a writer's Avro schema may be older than the field. So the user declares it, with `--kafka-optional-field`. Accepting a path once a record has had it was
rejected: it needs state in the cursor, and stops at the first record of a topic whose field is rare.
