# Each schema version copied every table

**Found by** an independent model tester of the core, by reading.

**Symptom.** With 10,000 tables, a node of 512 MiB ran out of heap after 550 to 600 added columns, and was not ready 90 s after a restart. With 5,000 tables and 1,000 changes, 85% of the heap was in use after a major collection.

**Cause.** A `Table` carries its schema's version, so each version had its own instances, and the catalog keeps all versions. Each view, even a dropped one, also kept a list of all tables for its lazy compilation.

**Fix.** The versions share the declared tables, and `Schema.tables` adds the version on access, so tables now compare with `equals`. A view keeps only the tables that its text names. A version still has a reference to each table, so new DDL is limited to 5,000 tables. It is also limited to 500,000 columns: 1,760,000 ended no node, but about half of its heap stayed in use.

**Result.** With 4,991 tables and 900 changes, 71 MiB are live.

**Test.** `SchemaMemoryTest`.
