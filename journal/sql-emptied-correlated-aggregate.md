# A valid statement got a division by zero

**Found by** an independent model tester of SQL and the clients, who compared results with PostgreSQL.

**Symptom.** `100 / (SELECT COUNT(*) ... WHERE r.seller_id = v.seller_id) > 0 AND v.seller_id = p.id` got 22012 if `p` was a CTE that is read twice.

**Cause.** The node passed the CTE's constant through both equalities, and read only that seller. PostgreSQL does not see a constant in a materialized CTE, and
evaluated the quotient for the other sellers before the join. An [earlier fix](sql-pushdown-regressions.md) covered only clauses that empty a whole view.

**Fix.** The order of evaluation is the planner's choice, so the node does not predict it. After a data exception, a statement in which a restriction has passed
through an equality runs again without such restrictions, at the same snapshot and within the same time limit.

**Test.** `SqlPushdownTest.keepsTheInputOfACorrelatedAggregate`.

**Cost.** Such a statement reports a real data exception only after the second, wider read.
