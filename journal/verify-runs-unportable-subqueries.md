# `verify` failed two correct subqueries

An independent tester got `MISMATCH` for views that equal PostgreSQL: one compares an enclosing `CHAR(4)` with `'US  '`, and one selects a constant under a correlated `HAVING` without `GROUP BY`. For the first, `verify` also passed release 4's wrong rows.

Both texts counted as portable, so DuckDB ran them. It compares the padding, and can return NULL for an enclosing row without a match. `SubqueryBinder` now marks both for translation.

Test: `ViewExpressionTest.subqueryThatDuckDbEvaluatesDifferentlyIsTranslated`.

Cost: for these views `verify` depends on the compiler's translation, and says so.
