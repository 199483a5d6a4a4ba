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
and none of `joins`.

**Cost.** The planner's derivations had to be [written again](sql-pushdown-regressions.md).
