# Dollars were added to yen through a `CASE`

**Found by** an independent model tester of SQL.

**Symptom.** `SUM(CASE WHEN currency IN ('USD', 'JPY') THEN net_cents END)` was answered, although the same condition in `WHERE` or `FILTER` got 42803. So were the sum
of two such pivot columns, and `cents * (currency <> 'EUR')::int`. Release 2's manual called any `CASE` on the unit a conversion, but also promised that units do not mix.

**Cause.** `UnitChecker` took an amount for converted as soon as a `CASE` or a factor depended on its unit.

**Fix.** A `CASE` converts only if its results with amounts have different factors. Otherwise it filters: each result has the unit that its tests imply, and they must
agree. A direct factor that is 0, NULL or 1 filters likewise. A varying factor still converts a pivot column, as a daily rate does.

**Failed attempt.** The first version refused `COALESCE(CASE WHEN currency = 'EUR' THEN cents * 1.08 END, cents)`. In 3,000 random statements on amounts whose digits show their unit,
the second still mixed units in 74: it took a factor of 0 or 1 for a rate, and a failed `<> NULL` for an equality. Now none of the 1,473 answers mixes units.

**Tests.** `SqlUnitsTest`: 25 new statements and `comparesTheParametersOfCaseTests` were answered before. 25 new pivots and conversions are answered before and after.

**Cost.** One more query to the engine if a `WHEN` compares a column with a constant. A test that selects one unit in a way that the check cannot follow is refused,
such as `LIKE` or a flag from a subquery.

**Limits.** The check does not judge rates: a `CASE` with two different factors passes, whatever its `ELSE` admits. So does a factor of 0 or 1 that comes from a subquery, and the sum
of two columns that `CASE currency WHEN $1` has selected. After `WHEN currency <> 'USD'`, a NULL unit counts as `'USD'`, and `lower` and `trim` keep a unit.
