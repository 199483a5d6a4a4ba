# `diff` and Iceberg tags described the wrong table of a name

An independent tester dropped a table and created it again. `diff` from an earlier tag exited with 0 and summed to +900 for a change of -2,100, and that tag of `iceberg/TABLE` resolved to no rows.

**Cause.** Both resolved the name only in the later schema, and read the new table's empty history as the old one's.

**Fix.** `diff` resolves the name at both snapshots, and refuses two tables, naming the two ranges that it can compare: their keys and columns need not agree. The Iceberg table of a reused name has only the tags since its creation.
The views at an earlier tag, and `duckdb-view`, still have the old table. The Iceberg table of current rows already compared the ids.

**Tests.** `DiffCommandTest` and `IcebergPublisherTest`.

**Cost.** None. The next version of the metadata corrects an existing lake.
