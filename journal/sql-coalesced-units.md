# Dollars were added to euros through `COALESCE` and a shared factor

**Found by** an independent model tester of SQL and the clients.

**Symptom.** USD 100 and EUR 7,000 gave 7,100 in four statements: a join on the key of a `FULL JOIN` with one filtered side, `currency = COALESCE(p.code, 'EUR')`
after a `LEFT JOIN`, `SUM(COALESCE(override_cents, net_cents))`, and `usd * share + eur * share`. Release 2 refused the second.

**Cause.** A `COALESCE` had its first operand's unit, which holds for a grouping key but not in an equality. Any operand from a relation that is joined on the unit
converted the others. Factors were compared by the positions of their relations. By the same mistake, two CTEs of one name counted as one unit.

**Fix.** `Quantity` separates the unit that an expression equals from the one that it tells as a key. Only an earlier converted amount converts a fallback. Factors
and CTEs are compared by their definitions. `COALESCE(currency, 'USD')` still names a NULL unit, as a null-safe join needs.

**Failed attempt.** The first version also let a constant name the NULL of an outer join, which made two different fallbacks equal. It refused a third join on a
`FULL JOIN`'s key even when grouped by that key, because the equality replaced the merged unit.

**Tests.** `SqlUnitsTest`: 15 new statements that mix units were answered before, and one with two different rates was refused.

**Limit.** The check does not judge a conversion. A `CASE` that depends on the unit passes, and so do two parameters as factors, whatever their values.

Another model tester then read the factor through a second CTE. A column that only repeats a constant column now counts as that constant.
