# The structural pushdown lost statements that release 2 answered

**Found by** independent model testers of SQL, who compared the [rewrite](sql-pushdown-from-explain.md) with release 2, before a release.

**Symptom.** A condition outside a CTE or `UNION`, behind a join's equality or in an `OR` read the whole view. A sum got 42803 with an optional filter such as
`$1 IS NULL OR currency = $1`, with `WHERE 1 = 0`, and as `usd + 1.08 * eur`. `SELECT SUM(n) / $1 ... WHERE day > CURRENT_DATE - $1` got 42883.

**Cause.** Release 2 had the planner's simplifications through `EXPLAIN`, and the rewrite read only the conjuncts of `WHERE` and `ON`. Tiles had taken
PostgreSQL's typing of parameters, also where PostgreSQL finds no type.

**Fix.** `StatementConditions` has the engine evaluate the constant parts of each clause, and derives alternatives for one column at a time. `ScanConditions`
follows them into inlined CTEs, set operations, partitions and equalities; its comment has the proof. A check of units that fails is repeated with those
restrictions. Two known units may be added if their constant factors differ. A tile that PostgreSQL cannot type takes its parameters' types from `WHERE`.

Only an equality with a constant passes through a join, and nothing enters a materialized CTE. More would give the same rows, but PostgreSQL would evaluate
expressions over the partial rows that it discards later, and could divide by an empty count.

An independent model tester of this change got that division from a constant in a CTE that is read twice, which emptied an aggregate's input. Only a clause
without columns does that now. The tester also had two currencies added through a `FULL JOIN` with an empty side, which the check took for a table of rates.

**Still refused,** although release 2 answered them: a sum whose unit only `NOT (currency <> 'USD')`, `(...) = true` or an `EXISTS` fixes, and `day - $1` in a
select list with an untyped number, which PostgreSQL types as a date.

**Tests.** `SqlPushdownTest`, of whose first 28 cases 26 failed before; the rule `derivations` of `PostgresStructureTest`; `SqlUnitsTest`.
