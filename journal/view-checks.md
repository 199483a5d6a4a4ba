# Checking views of any kind

## Problem

Views gained outer joins, subqueries, unions, other views and aggregates that are not sums. `verify` knew one shape, a filter and sums over inner joins,
and the planner and the operators needed a check that shares nothing with them.

## What `verify` runs

| option | result |
| --- | --- |
| Only the declared text | DuckDB divides in floating point and has no exact `AVG`, and Spark lacks `AT TIME ZONE`. Two of the eight normalized views ran out of memory (below). |
| Only a translation of the `Relation` | It works everywhere, but shares the parser and the binder with the cluster. |
| **The text where DuckDB reads it alike, else the translation in stages** | Chosen. A failure of the text, such as a lack of memory, also leads to the translation. |

The eight normalized views over 20 million generated rows, with DuckDB limited to 256 MiB and one thread, all completed, in 9 to 88 s each at a load average of 70 to 180.
`seller_daily_revenue` and its child failed as one statement, and succeeded in stages. The live rows were generated in DuckDB, so this excludes the merge of events.

A cluster also stores totals, and corrections of distinct counts. `verify` reads them by dropping one dimension, and computes the expected `AVG` or distinct count
again with that key replaced by NULL. It takes each measure's function from the declaration, so a wrong rule in a plan is a difference.

An overflow is data in the cluster, but an error in DuckDB. Wrapping each expression in `TRY` would let the other groups be compared, but a cluster that dropped the row would then look equal.
So the whole view is reported as not compared.

## Wrong guesses

- **That DuckDB hashes every outer join with an equality.** With one more condition on the left side alone, two tables of 100,000 rows took 14 s in nested loops.
  The translation now stores the inner pairs with row ids and adds the unmatched rows, and the text is not run if its plan has such a join.
- **That any outer join can be a stage.** A subquery in `WHERE` is a left join above the tables of `FROM`, whose keys may be in that `WHERE`. The stage was then their cross product.
  Conditions now move down to the stages. This was found after a run had spilled 25 GB.
- **That the cast of `'333333334333333333000000e-15'` gives a decimal.** DuckDB refuses it, so the exact `AVG` multiplies by a unit of the right scale.

## The generator and the simulation

`RandomJoinTest` gives PostgreSQL the same text as the server. Comments that only PostgreSQL runs add the rounding of `AVG` and the definitions of other views.
A coarser query is expected to equal the same aggregates over the rows of the groups that pass `HAVING`.

The first version compared many columns with themselves, as in `x < x`, and 26% of its views were empty. It now prefers another column.

These checks found no wrong answer. They found a null pointer in a backfill's deferred sums (1 of 150 simulation seeds), and valid subqueries that were refused as cross joins.
A list of 37 views that must not be granted found two that could be: a lookup of refunds by their key had passed as reference data.

| planted defect | simulation seeds that fail, of 30 |
| --- | --- |
| An outer join with a further condition reuses another row's count of matches | 3 |
| A distinct value's next day keeps its old previous day | 3 |
| `AVG` is truncated | 4 |
