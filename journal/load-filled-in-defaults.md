# `load` filled in a `DEFAULT` where the node would not

Found by an independent tester, in four forms. All exited with 0.

| input | result |
| --- | --- |
| JSON rows omit the column of `--skip-rows-without` | They were loaded with its default; under `replace`, 2500 became 0. |
| A delete omits a key column that has a default | Another key's row was deleted. |
| `SET DEFAULT` during the load | Over a million later rows had the former default. |
| A directory `channel=__HIVE_DEFAULT_PARTITION__`, without options | The default instead of NULL. |

**Cause.** A mapped load sent every column as CSV, which cannot omit a field in one row, so it had its own copy of the rule for defaults. In the last form, a NULL partition counted as no mapping.

**Fix.** The loader [no longer reads defaults](value-rules-in-the-parser.md). Two more cases of the kind are refused: `--minor-units` with a currency that only a default would supply, and `--skip-unknown` for a column's former name, which emptied that column under `replace`.

**Tests.** `AbsentValuesTest`, `IngestPathsTest`.

**Cost.** See the design's file. `GET /v1/tables/TABLE` has a new field, `former_names`. At first `load` required it, and so refused every node of release 4, as another tester found (`FileLoaderTest`).
