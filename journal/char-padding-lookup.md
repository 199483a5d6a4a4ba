# A CHAR(n) value was not found with its padding

**Found by** an independent model tester of files and schemas.

**Symptom.** A filter and a row lookup returned no rows for the value that an event had.

**Cause.** Only events lost their padding.

**Fix.** URL filters on such a dimension and row lookups lose it too. From `ddl_version` 3 on, `CharPadding` trims the text in a view or a `CHECK` that
PostgreSQL would convert to `CHAR`. Stored views keep their meaning, so their totals and tags still equal a recompute.

**Tests.** `FilterValueTest` and `DdlVersionTest`.
