# A subquery with `HAVING` and no `GROUP BY` gave wrong rows

Two independent testers found that `cents NOT IN (SELECT MAX(...) ... HAVING COUNT(*) > 2)` omitted rows, and that `(SELECT TRUE FROM holds HAVING COUNT(*) = 0)` was NULL over an empty table.
One of them also found that `NOT IN ((SELECT ...))` omitted rows, and that a subquery's `outer.code = 'US  '` was false for a `CHAR(4)`.

## Cause

- The binder makes such a subquery's value NULL where `HAVING` removes its row. `IN` then compared with NULL, instead of with no row.
- The subquery is grouped by hidden keys, which are NULL over an empty input. A constant output that equalled one was bound to it.
- The parser read the doubled parentheses as a list of one scalar subquery.
- A correlated literal became a key column of type text, which keeps its padding.

## Fix

From DDL version 4, `IN` also joins a second subquery that tells whether the row exists; a constant stays a constant; the parentheses are a subquery; and the literal is trimmed.
Each is a rewrite in the binder, so no plan needs a new operator. Stored text keeps its meaning through `TermCompiler.applyFormerRule`, which records the form.
New DDL with one is refused at feature level 4, as is a new view on a stored one, and `verify` names it.

Test: `ViewDifferenceTest` and `VerifyStoredViewTest.subqueryWithAFormerMeaningIsAMismatchUntilItIsReplaced`.

## Cost

Such a `NOT IN` has two joins instead of one.
