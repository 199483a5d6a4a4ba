# A `VARCHAR` dimension did not match an equal `CHAR`

**Found by** an independent model tester of SQL and the clients, who compared results with PostgreSQL.

**Symptom.** `reason = 'a'::char(3)` omitted the group `'a '`, and so did a join with a `CHAR(n)` dimension.

**Cause.** The catalog declared a `VARCHAR` dimension as `text`. Beside a `CHAR`, PostgreSQL ignores the trailing spaces of a `varchar`, but not those of a `text`.
The differential tests had converted their reference's columns to `text` too.

**Fix.** The dimension is a `varchar`, in the engine and in a tile's result. Conditions pass through its cast to `text` and through a union with `text`.

**Tests.** The reference of `PostgresStructureTest` and `PostgresDifferentialTest` keeps its `VARCHAR` columns; four rules of the first failed with that.
`SqlPushdownTest` has the casts and unions.

**Cost.** Clients see another type name than in release 2. A comparison of a `VARCHAR` dimension with a `CHAR` no longer reaches the shards.
