# A tile typed a parameter otherwise than PostgreSQL

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** `SELECT $1::timestamp, SUM(net_cents) ... WHERE day >= $1` lost the parameter's time of day: 7,100 for 100.

**Cause.** `Planner` compiled `WHERE` before the select list, so the parameter became a date. An `IN` list with a wider type had the same effect.

**Fix.** Parameters get their types in PostgreSQL's order, and a list in which a parameter could take a wider type goes to the engine.

**Tests.** `PostgresStructureTest`, rule `parameters`.
