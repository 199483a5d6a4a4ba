# Altering and dropping tables

**Problem.** Only a nullable column could be appended. Event files, the key index, Iceberg, DuckDB and Spark all read old bytes under the newest schema, and a lake is too large to rewrite.

**The rule.** A column keeps its index, its stored name and its first encoding for good; a table keeps its id. Only the chosen options were built, so the others have arguments and no numbers.

| change | what old data would get wrong | choice | rejected |
| --- | --- | --- | --- |
| Rename | DuckDB matches the files of one scan by name, so a swap of two names would exchange values | Files keep the first name. A view keeps the table as it was, so its text is never rewritten. | Field ids, which files of releases 1 to 3 lack; rewriting the views' SQL |
| Widen | DuckDB casts every file to the first one's types | `union_by_name`, only for a table that was widened, since it reads every footer first | A new scale, which changes the stored numbers |
| Drop `NOT NULL` | The index omits a 0 of such a column, and a NULL of any other | The omitted value stays 0. NULL is a flagged 0, which the old encoding never wrote. | Rewriting the index |
| Add with `DEFAULT` | Absent meant NULL | The same exchange with the default. Readers fill it in, and an erasure writes it. | Refusing it, which I planned first |
| The same in Iceberg | Version 2 has no initial default | An identity partition, from which readers take a missing column; pyiceberg 0.11.1 does | Version 3, for every reader of the table |
| A type or `NOT NULL` under a view | Its accumulators assume them | Replace the view, and keep the old rule in ingestion until the switch | Refusing, as PostgreSQL does for a type: the remedy would be an outage |
| Add a `CHECK` | | A hidden view whose filter overflows on a violation, so the backfill validates it, through failures too | A scan in the request, which never catches up with the writes |
| Events in flight | A lagging node parses by old names, or writes to the dropped table | The log refuses events of an earlier version for that table | Translating them |

## Dropped tables

A file has one table, so a purge rewrites only pack indexes. It must not change the bytes of a replay in the middle, because a subscriber may switch replicas within a snapshot.
So the log lists the table first; from then on replays skip its views and number their chunks anew, as [after an erasure](erased-view-chunks.md). A merge of packs that began before a rewrite is refused, since it would name deleted indexes again.

## What failed

- Dropping a column first made it nullable, which recompiled the `CHECK`s that were about to be dropped with it, under a name that no longer existed.
- An erasure wrote NULL into a column that had lost its `NOT NULL`. A replay of the earlier snapshots would have stored that as 0, and a later view would have counted it. I found this by reading. Such a column is now erased to 0 or the empty text.
- Seed 17 of the simulation with joins threw `long overflow` in the model, which I suspected of being a lost overflow in a replacement. The model multiplied a row that `WHERE` drops. With only the model changed, the seed passed.
- An erasure wrote NULL into a column that was added with a `DEFAULT`, and widened the files that lacked it. A replay stores those rows before the column exists, so the key index got the default back. Random changes against a model found it after an offline rebuild. Such a column is now erased to its default.
- "A view uses a column if it does not compile without it, or if its plan reads it" was wrong in three ways. Without the column, the aliases of `t AS u(a, b, c)` move to the next columns, so a refresh after a drop changed the view's figures, and `verify` agreed. A plan does not read a `NOT NULL` column
  that it counts. And a plan reads the columns of every view with which it shares an arrangement, so `CASCADE` dropped views that never named the column. `ColumnReferences` now follows the bound query, and a refresh keeps the dropped columns in its scope.
- A refresh of current rows repeated their definition, which after a failed replacement has the former columns.
