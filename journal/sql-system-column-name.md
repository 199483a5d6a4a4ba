# A column named xmin disabled SQL on every view

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** With one such view, every statement but a tile failed with 42701.

**Cause.** One script creates the foreign tables of all views, and a table cannot have the name of a system column.

**Fix.** The foreign tables have numbered columns. Only the views over them, which have no system columns, have the names.

**Tests.** `SqlLanguageTest.aResultSpellsAColumnAsItsAliasOrTheSchemaDoes`; `PostgresStructureTest` has such a view.
