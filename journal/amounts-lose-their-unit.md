# Yen were added to dollars

Two independent testers got 1,007 for 1,000 JPY and 7 USD: from a view with a `unit_column` and no measure, in SQL and in a view on it.
`SUM(cents - usd_cents)` was accepted if the parent had converted. A window over the nullable side of a `FULL JOIN` added the NULL unit to USD.

## Cause

Only measures had a unit, and always that of their row. SQL's check and the views' each had that rule.
A window's result kept the unit of its partition key, with that key's equality to the other side. But the partition of NULL also has the rows that the join has padded.

## Fix

`UnitLineage` gives each column its unit, and both checks read it. A tile that combines columns of different units goes to SQL's check.
A window over such a key has a unit of its own.

No declaration says which numeric dimensions are amounts. Taking all would refuse `MAX(order_id)`.
The first rule exempted keys, versions and ids, and the grouping values of a view whose measures are amounts. Testers found both of its errors: a price in `GROUP BY` was added across currencies, and `SUM(quantity)` over a view of rows was refused.
Now one rule holds for every shape of view: a numeric dimension is an amount unless it is a key, a version, derived from times, or named like an id, a quantity, a code or a calendar field. A list of the names of amounts was rejected, because a name that it lacked would give a wrong sum and not a refusal.

The planner no longer refuses a mix, so that `REFRESH` and `rebuild` accept stored text. `ViewRules` refuses it in a new definition, and in a replacement that would add one.

Test: `ColumnUnitTest`, and `VerifyStoredViewTest.textThatIsNowRefusedIsNamedAndCanBeRefreshed`.

## Cost

A numeric dimension with another name, such as `size`, can be summed only within one unit, until the view gives it a name such as `size_count`.
