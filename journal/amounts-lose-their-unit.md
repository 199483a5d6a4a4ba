# Yen were added to dollars

Two independent testers got 1,007 for 1,000 JPY and 7 USD: from a view with a `unit_column` and no measure, in SQL and in a view on it.
`SUM(cents - usd_cents)` was accepted if the parent had converted. A window over the nullable side of a `FULL JOIN` added the NULL unit to USD.

## Cause

Only measures had a unit, and always that of their row. SQL's check and the views' each had that rule.
A window's result kept the unit of its partition key, with that key's equality to the other side. But the partition of NULL also has the rows that the join has padded.

## Fix

`UnitLineage` gives each column its unit, and both checks read it. A tile that combines columns of different units goes to SQL's check.
A window over such a key has a unit of its own.

No declaration says which numeric dimensions are amounts. Taking all would refuse `MAX(order_id)`, and `SUM(n * size)` over a view that is grouped by a size.
So keys, versions and columns named like an id are exempt, and so are the grouping values of a view whose measures are amounts, unless it groups by their table's primary key.

The planner no longer refuses a mix, so that `REFRESH` and `rebuild` accept stored text. `ViewRules` refuses it in a new definition, and in a replacement that would add one.

Test: `ColumnUnitTest`, and `VerifyStoredViewTest.textThatIsNowRefusedIsNamedAndCanBeRefreshed`.

## Cost

The sum of a quantity over a view of rows with a `unit_column` must now be within one unit, as that of a measure always had to be.
