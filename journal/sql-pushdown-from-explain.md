# Pushdown trusted the text of EXPLAIN

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** A subquery that was correlated with a `UNION ALL` of periods gave the 7-day total for 30 days too: 100 for 5,100. A correlated `EXISTS` with
`DISTINCT` gave 5,000 for 120. A view was empty in a subquery of a recursive CTE, and `TIMESTAMPTZ 'now' - INTERVAL '7 days'` matched nothing.

**Cause.** `ViewScan` took each scan's conditions from `EXPLAIN`. That text prints an outer reference as the first branch's constant, moves conditions to joins,
omits some subplans, and folds `'now'` at another time than the execution.

**Fix.** `EXPLAIN` is no longer used. `ViewUsage` finds every reference to a view in the resolved tree. `ScanConditions` pushes a conjunct of `WHERE` or `ON`
down only where its position proves that removing rows is safe, and `ConstantFormatter` accepts only literals, parameters and immutable functions as its
constant. A dimension is summed over only if nothing else reads it. Any other reference gets all of the caller's groups.

**Tests.** `PostgresStructureTest` compares seeded statements with a real PostgreSQL: correlated subqueries, `LATERAL`, set operations, recursive CTEs, outer
joins and grouping sets.
On release 2, with the test's column `xmin` renamed, 44 of the 200 statements of its rule `subqueries` differ, 46 of `text`, 160 of `names`, 41 of `parameters`
and none of `joins`. The first four rules each have wrong answers among those, so the test finds this bug, the stripped spaces, the names in mixed case and the
parameters' types.

**Cost.** The planner's derivations had to be [written again](sql-pushdown-regressions.md).

Two nodes with 2 million groups each answered the statements of docs/sql.md alternately. These are medians of 7 runs in ms, on 32 cores with a load average
of 90 to 160, so only large differences mean anything. The two scans of every group were slower in an earlier run too. They have nothing to push down, and were not profiled.

| statement | release 2 | now |
| --- | --- | --- |
| One seller's running total | 30 | 40 |
| Totals by `to_char` month | 31 | 38 |
| Sellers ranked by a window | 163 | 144 |
| `COUNT(*)` | 806 | 1,477 |
| `WHERE net_cents > 1900 LIMIT 2` | 583 | 1,007 |
| Top 10 groups by a quotient | 2,689 | 2,849 |
| Months with joined rates | 5,241 | 5,251 |
| One or two sellers through a CTE; a `UNION ALL`; a join; an `OR` | 21; 14; 21; 13 | 15; 17; 21; 13 |
