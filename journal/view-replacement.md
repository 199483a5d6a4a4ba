# Replacing a view

**Problem.** A view could change only by `DROP` and `CREATE`: 503 for the whole backfill, and no grant afterwards. An online rebuild needs the same thing, a second copy that takes over.

Only the chosen options were built, so the others have arguments and no numbers.

| question | options | choice |
| --- | --- | --- |
| Where the new state lives | Change the view in place; a new id beside the old | A new id. Buckets, shards and checkpoints already know views by id, so the backfill and its recovery did not change. |
| Who switches | The leader proposes it; the log derives it from the last report | The log. No leader can die in between, and a replay switches at the same snapshot. |
| How the derived change names views | DDL text; ids | Ids (`ViewSwitch`). The old failure path wrote `DROP MATERIALIZED VIEW name`, which hits the wrong view after a rename during a backfill. |
| Dependants | Refuse; replace them too | Replace them from their own text and names, lazily, so that a script may replace parent and child in either order. |
| A rename | A replacement under another name; a second `View` over the same compiled query | The latter, with a first snapshot for the name. A name and a snapshot then always mean one view, even after two views swap names. |

## What failed

- **I expected the switch to be invisible once the log had it.** With partitioned shards, a scenario got 503 `node n1 has another version of the schema` in three runs: a remote read was parsed by name, and the peer was one entry behind or ahead. It is now parsed by view id, and a coordinator whose own schema has dropped the view restarts the read.
- **I dropped the old view at the switch**, to spare its upkeep, and let only pins and tags keep it. The history checker then found 404 at retained snapshots, which the manual promises. The old view is now retired until they expire.
- **The 400 of a lagging node** (simulation seed 2032) was listed as a bug of the product. The HTTP handler already repeated a query that failed to parse; the simulation called `SchemaRetry` directly, which did not. The rule is now in `SchemaRetry`, and also covers a refusal that comes later than the parse. `ReplacementScenarioTest` has the case.
