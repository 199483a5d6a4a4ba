# Finding the views that a schema history has made wrong

Release 4 stored changes that gave a view [another's plan](views-exchange-plans.md), left it with [an obsolete parent](view-keeps-obsolete-parent.md), or [ended its isolation](grant-outlives-its-conditions.md). Every node replays that DDL, so its ids must stay, and a node of release 4 may run beside a new one. The wrong views had to stop answering all the same.

## Decision

A defect is derived from one version of the schema, without data: `Schema.listDefects`. A read checks the version of its own snapshot, so a tag from before the damage still answers, and one from within it never does. Nothing is stored, so it works at feature level 4.

| option | why not |
| --- | --- |
| Correct the replay | It changes the ids under which shards and tags have their cells |
| Let the log drop the wrong views | It needs level 5, and loses their texts and grants |
| Leave it to `verify` | It found the exchanged plans, but agreed with obsolete parents, and nobody runs it before each read |

**Plans.** The first idea was to compare a plan's output names and types with the text's. The two views of the report both had `seller_id, cents`, so that finds nothing. Equal plans cannot be demanded either, since a shared arrangement has other views' columns and filters. `PlanSignature` plans the text again, and compares conditions, keys and outputs after tracing each column to its table. It does so only for *suspect* views: those declared after the one step at which release 4's validation could differ from a replay. So a later planner cannot refuse ordinary views.

**Parents.** Comparing `definitionId` would refuse correct views: a widened column gives a parent a new one, and its failed replacement leaves an equal query. `queryId` changes only with a text.

**Isolation.** Checking against all tables would lock sellers out at the upgrade wherever [an unrelated table](rebuild-closes-granted-view.md) exists. Only changes of the view's own tables count.

## Measurements

`RandomDdlTest` draws DDL, switches, failures and grants against a model. On 9ec6216a, 260 of 400 seeds fail, each at its first difference:

| difference | seeds |
| --- | --- |
| An obsolete parent, or a readable orphan | 145 |
| A refresh changes the access at a past version | 36 |
| A star gains a column | 34 |
| `CASCADE` drops a redefined view | 26 |
| A view has no plan, or one of other tables | 10 |
| A reference table gains the sellers' column | 6 |
| A revoked definition is readable | 2 |
| A refresh ends the isolation | 1 |

The first generator found almost no foreign plan: its joins were not on the key of `orders`, so filters kept the arrangements apart.

Release 4 also wrote 790 such histories, which this release replayed. All 26,511 versions had the same ids, names and grants. Each definition has its number in a column's name, which gives an independent answer: of 26,468 views, 167 were suspect, and the signature rejected exactly the 3 with a foreign plan.

A read pays one lookup of its version and one test of an empty map. That was not timed.
