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

## TPC-H

Nineteen of the 22 queries were accepted at once. Q18 has an output without a name, and Q2 and Q20 have no aggregate and may have equal rows.

| options for equal rows | why not, or why |
| --- | --- |
| Show the count as a further column | The answer would not be the query's. |
| Add the tables' keys as hidden dimensions | A union has no common key, and the shards would store columns that the view does not name. |
| **One cell with the count, repeated in the last step of a query** | Sorts, limits and exchanges handle a row once, and an export of any multiplicity needs 16 KiB. Point reads and tile caches would each have had to repeat rows, so such a query is a scan unless the rows are provably unique. |

The plans had three faults. The counts are the joins that each lineitem or partsupp enters until that filter has applied.

| change | example | before | after |
| --- | --- | --- | --- |
| A filtered table joins the one that looks it up first | Q5's region | 4 | 2 |
| | Q11's nation | 2 | 1 |
| | The region in Q2's subquery | 3 | 1 |
| An `OR` implies a filter of each table (with the above) | Q7's nations | 4 | 1 |
| | Q19's parts | All are stored | Those of three brands and their containers |
| A left join whose padded rows fail `WHERE` is inner | Q15 | A new maximum recomputes every supplier | It reads the suppliers with that revenue |

These also took the facts off keys of 5 and 25 values, which confined their joins to that many buckets. The 22 views have 108 arrangements instead of 118. Only the plans were compared, not their rates.
An unfiltered table is not joined first: without sizes, that could copy all orders for the sake of a few lineitems. The inner join keeps the left join's position, since the order would otherwise take a subquery's one row first, and pass each of its changes through all later joins.

Q11 and Q22 compare each row with a total, so a commit that changes the total recomputes all of those rows: about 30,000 and 42,000 at scale factor 1.

One node with 8 processors and all 22 views took 490,000 inserts at 28,000 events/s, and two rounds of 147,000 inserts, updates and deletes at 18,000 and 27,000, until they were readable. That is 116 to 157 us of processor time for each event, with the JIT compiler's.
The rows were `TpchTest`'s at 60 times its size, from four writers, at a load average of 90 on 32 cores; at 210, the same run reached 13,000 and 8,700. Its filters are far less selective than the specification's.

By calculation, the largest value inside an operator at scale factor 1 is Q14's `100.00 * SUM(...)`: about 4.5e16 unscaled, so it overflows 64 bits from a scale factor of about 200. Q1's sums are added by the shards, which have no such limit.

## Ranks

| question | options | chosen, and why |
| --- | --- | --- |
| The operator | Self-joins that count the earlier rows; a tree with counts in its pages; or reading a key's first rows | Reading. The joins are quadratic. Counts would find a row's rank in logarithmic time, but every later row's rank changes too, so the output is linear anyway. |
| The order of text | Sort each key in memory; order all stored text by value; or sort fields with an encoding of their own | Sort fields. Memory would bound the ties of a large partition, and ordered text would lose the packed UUIDs in every join. A column that is sorted and selected is stored twice. |
| Ties of `ROW_NUMBER` | Refuse unless the order is provably unique; follow the stored order; or extend the order | Extend it. A refusal would hit the usual "latest row of each key", and the stored order is the planner's, which `verify` must not know. |
| A large partition without a bound | Refuse the view; fail it for good; or an error while it lasts | The error. Sizes are unknown at creation, and an error that is a function of the rows needs no state. |

## Wrong guesses

- **One table needs no check of who owns a row.** That held for aggregates. With `PARTITION BY cents` and then `WHERE cents = seller_id`, a seller's rank counted other sellers' rows. A test case that I wrote for the proof found it.
- **A table that is looked up by its key is reference data.** The exchange rates of `seller_daily_usd` must be, or no seller could read that view. An independent test joined `refunds` on a text that a seller controls, and read any seller's refund.
  A table that the schema's column names tie to the sellers is now excluded. Requiring a declaration for each reference table would be stricter, but would refuse the plain `GRANT` of the example schema.
- **`SUM(BIGINT)` is a `BIGINT` inside a query.** PostgreSQL makes it a `numeric`, so `ROUND(SUM(a) / COUNT(*), 2)` would have been truncated without a warning. It is a decimal until it becomes a measure.
- **A recompute finds the keys of a join in `WHERE`.** With a subquery's left join between them, `verify` stored the cross product of the tables in `FROM`, and did not finish the TPC-H views over 10,000 rows in six minutes. The declared join now repeats those conditions.
