# A column declared with capitals resolved to another column

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** `seller_id IN (SELECT SELLER_ID FROM refund_totals)` was true for every seller: 5,090 for 90.

**Cause.** The engine had the column in its declared spelling, and a name was corrected only after an error, so an outer column or an alias won.

**Fix.** The engine has every column in lower case, so an unquoted name resolves as in PostgreSQL. `NameFolding` lowers quoted spellings, and restores the
declared one in results.

**Tests.** `PostgresStructureTest`, rule `names`; `SqlLanguageTest.aResultSpellsAColumnAsItsAliasOrTheSchemaDoes`.

**Cost.** The catalogs list column names in lower case.
