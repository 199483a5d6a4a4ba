# `load` succeeded across `DROP TABLE` and `CREATE TABLE`

Found by an independent tester. The run continued in the new table, and exited with 0, although that table had only the later rows.

**Cause.** Each chunk names its table only by name.

**Fix.** A table's description has its id, and `load` compares it after its last commit. The later rows stay in the new table, and a rerun adds the rest. A node of an earlier release gives no id, so nothing is compared there.

**Test.** `LoadOfDroppedTableTest`.

**Cost.** One request for each run, and the field `id` in `GET /v1/tables/TABLE`.
