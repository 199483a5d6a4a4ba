# A column declared with capitals resolved to another column

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** `seller_id IN (SELECT SELLER_ID FROM refund_totals)` was true for every seller: 5,090 for 90.

**Cause.** The engine had the column in its declared spelling, and a name was corrected only after an error, so an outer column or an alias won.

**Fix.** The engine gets a column in lower case for a query that names it without quotes, so the name resolves as in PostgreSQL. Results keep the declared
spelling. The first attempt lowered every column, which [broke quoted names](sql-quoted-names.md).

**Tests.** `PostgresStructureTest`, rule `names`; `SqlLanguageTest.aResultSpellsAColumnAsItsAliasOrTheSchemaDoes`.
