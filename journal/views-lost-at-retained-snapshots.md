# Reads were denied a view that their snapshot had

Three independent testers found four ways to it.

| symptom | cause | fix |
| --- | --- | --- |
| After the `DROP` of an unrelated view, refreshed and renamed views got 404 at a retained snapshot, and `42P01` in an open transaction | One missing view selected the newest schema for all names | `SchemaCatalog.findReadSchema` decides for each view |
| A `SELECT` at a replacement's switch, or on a lagging node, got `42P01` or `55000` | Only the preparation was ever repeated, not the read | `SqlService.select` prepares and runs it again. If the result's columns differ, it still gets `55000` |
| On a node that had been paused, an export of a dropped view at a pin waited for its timeout | It polled for a replay of any missing view | It waits only for a view that the snapshot has |
| After a `REFRESH`, an expired snapshot got 404 "not supported" instead of 410 | The view's first snapshot was checked before the expiry | The expiry comes first |

**Tests.** `ChangedSchemaRequestTest` and `ReusedNameTest`. The simulation's reader had the first defect as its rule, and now expects each view until that view is dropped.

**Cost.** A prepared query keeps its text.
