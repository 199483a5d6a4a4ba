# Grants

In release 1 a seller's token read every view that had its filter's column. Creating a view of margins by `seller_id` published
it to all sellers, and the 404 for an unknown view, like the SQL catalogs, listed every view's name.

## Storage

| option | consequence |
| --- | --- |
| A log command of its own | A second history to replay and to keep in manifests. `init` has no log, and a view and its grant would not take effect together. |
| A view option, `WITH (sellers = true)` | A change would mean dropping the view and backfilling it again. |
| DDL in the stored schema (chosen) | Nothing new is stored but the text. Each change counts toward the limit of 1,000, so a statement may name several views. |

The same `CREATE MATERIALIZED VIEW` text means "granted" in a lake of release 1 and "not granted" now. A flag for the whole lake would
have left later views of an old lake open, which is the fault itself. So each stored definition has a `ddl_version`, and one without
it grants the views that it creates. Nothing is rewritten on upgrade.

## Enforcement

- **Newest grants, not those at the snapshot.** Otherwise a seller keeps a revoked view for as long as any earlier tag exists.
- **404, not 403.** A 403 confirms a guessed name. The check precedes the parameters, whose errors name columns.
- **Checking at parse time is not enough.** A query with `min_snapshot` can be parsed on a node that lacks the `REVOKE`, wait, and
  be answered after it. The check is repeated on the answer, where a dropped view is detected.
- **SQL plans were shared by all callers**, and a plan over `information_schema` holds its rows. The plan cache now has the catalog
  in its key, and a catalog plan is made again if the schema changed before its answer.
- **Result caches needed no change.** They are consulted between the two checks.

A node that is cut off from the log cannot learn of a `REVOKE`. Refusing sellers on every stale node would stop all tiles during
an outage of the lake, to protect rows that those sellers could already read, so such a node keeps answering at its old snapshots.

## The benchmark

`bench --launcher` may name a build of release 1, whose `init` refuses `GRANT`. When `init` fails on that statement, `bench` repeats
it without the grants, which that release implies.
