# Column names in JSON and in the catalogs lost their capitals

**Found by** an independent model tester of the fix of unquoted names, before a release.

**Symptom.** `to_jsonb(s) ->> 'NetCents'` was NULL, and rates from `json_to_recordset` matched nothing.

**Cause.** The engine had every column in lower case.

**Fix.** Columns [keep their declared spelling](sql-quoted-names.md).

**Tests.** `SqlSpellingTest.aColumnKeepsItsDeclaredSpelling`.
