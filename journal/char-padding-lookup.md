# A CHAR(n) value was not found with its padding

**Found by** an independent model tester of files and schemas.

**Symptom.** A filter and a row lookup returned no rows for the value that an event had.

**Cause.** Only events lost their padding.

**Fix.** URL filters on such a dimension and row lookups lose it too. From `ddl_version` 3 on, `CharPadding` trims the text in a view or a `CHECK` that
PostgreSQL would convert to `CHAR`. Stored views keep their meaning, so their totals and tags still equal a recompute.

In SQL such a dimension is a `character(n)`, so the engine applies PostgreSQL's own rules, and a tile trims what PostgreSQL would convert.

**Failed attempt.** With only URL filters trimmed, a node kept a SQL literal's padding and the owners of other shards removed it: two independent model testers got
683, 656 and 661 for one sum from three nodes. Now no padded operand reaches the query path; the engine evaluates those of type `text`.

**Cost.** SQL reports the type `character` in place of `text`. `COALESCE` or `NULLIF` of such a dimension is no tile any more.

**Tests.** `FilterValueTest`, `DdlVersionTest`, and the rule `padding` of `PostgresStructureTest`, of whose 200 statements 56 differed before the change in SQL.
