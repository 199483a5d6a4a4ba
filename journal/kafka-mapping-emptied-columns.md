# Kafka: mappings, aliases and renames stored NULL or another value

Found by three independent testers. No partition stopped.

| input | result | cause |
| --- | --- | --- |
| `RENAME amount TO dollars; RENAME cents TO amount`, then a record with the old names | `dollars` was NULL, and `amount` 25 for 2500 | A former name was skipped beside the column's current name, even if that had been another column's. |
| `version=updated_at`, where `updated_at` is a column too | `updated_at` was NULL | Every mapped field was removed. |
| A field `amount` with the alias `amount_cents`, and a path `tax.amount` | `amount_cents` was NULL | A name counted as read at any level. |
| `RENAME` of a column that an alias filled | NULL | The check of former names saw no aliases. |
| `1.23457E+15` for a `VARCHAR` key, with any mapping | The key `1234570000000000` | Numbers were parsed and printed again. |

**Fix.** The check of former names is now [the parser's](value-rules-in-the-parser.md), and knows of reused names, also after `DROP COLUMN`. The decoder keeps a number's text, leaves a mapped field to the column of its name, and selects aliases by their path. Two fields with one alias are refused.

A record that has only the reused name is read as a new one, as HTTP reads it: nothing is skipped, and nothing tells it from a new record that omits the other column.

The first fix had two faults, which another tester found. A `_deleted` that was mapped to a column also deleted its key; it is now only a value again. A field with a column's name, whose alias was mapped to that column, was refused as two fields.

**Tests.** `RecordMappingTest`, `IngestPathsTest`.

**Cost.** An unmapped record of a table with former names is parsed once instead of twice.
