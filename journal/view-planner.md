# How a query becomes a plan

**Problem.** Views were inner joins on primary keys with sums. Six of the eight views of `examples/normalized.sql` were refused: they need a left join, a subquery, a distinct count, a maximum, and views on views.

The text becomes a `Relation`, which has the declared meaning and serves `verify`. The planner turns that into arrangements and flows. Only the chosen options were built, so the comparisons are by counting.

## Few operators

| feature | options | chosen, and why |
| --- | --- | --- |
| `GROUP BY` below the last step | A reduce operator with its own state, followed by the join's arrangement; or accumulators as the weights of an arrangement | The second. Groups that are joined on some of their keys need no second copy and no stage: the normalized schema has 2 stages, and would have 4. |
| Several kinds of aggregate in one `SELECT` | One operator that holds all of a group's values; or a part for each, whose results are added | Parts. A distinct count is then partitioned by group and value, so a hot seller does not confine it to one thread, and the shards still only add. |
| A view on a view | Read the parent's output; or contain the parent's plan | Contain it. A new child needs no scan of shards, and drops, erasures and past tags treat each view alone. A child that is created later repeats its parent's joins. |
| `EXISTS`, `IN`, scalar subqueries | Semi, anti and mark joins; or left joins to distinct keys | Left joins, so the runtime has no further operator. `NOT IN` with NULLs on both sides takes three of them. |
| A correlation that is no equality | `MIN` and `MAX` in place of one inequality; or a join to the distinct outer values | The second covers every condition. It stores the outer values once more. |
| An aggregate without `GROUP BY` | A source that emits one row at the view's creation | Not needed: in a join, the padded row of a left join stands for the empty aggregate, and at the top the query path reads a missing cell as zeros. Other positions are refused. |

## Sharing

| rule | arrangements of the normalized schema | copies of each order |
| --- | --- | --- |
| None | 18 | 8 |
| Equal arrangements, and inputs of joins that differ in columns | 13 | 5 |
| Also a table by its primary key under different filters, with a guard column for each | 12 | 4 |

Only the views of one change share, because they are built together and so have equal coverage at every snapshot. Columns that can overflow must be equal, or a dropped view's expression would go on refusing events.
The price: a dropped view's other columns stay until its siblings are dropped, and block their erasure.

## Wrong guesses

- **A table that is looked up by its key is reference data.** The exchange rates of `seller_daily_usd` must be, or no seller could read that view. An independent test joined `refunds` on a text that a seller controls, and read any seller's refund.
  A table that the schema's column names tie to the sellers is now excluded. Requiring a declaration for each reference table would be stricter, but would refuse the plain `GRANT` of the example schema.
- **`SUM(BIGINT)` is a `BIGINT` inside a query.** PostgreSQL makes it a `numeric`, so `ROUND(SUM(a) / COUNT(*), 2)` would have been truncated without a warning. It is a decimal until it becomes a measure.
