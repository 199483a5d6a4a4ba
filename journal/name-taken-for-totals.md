# `Total Wine` was refused as a row of totals

An independent model tester compared `load` with release 2, which had loaded such a row. Its seller id, 300, was the sum of the two above it.

**Cause.** Beside [any label with that word](filled-totals-row.md), one amount that equalled a sum decided.

**Fix.** A row of totals can only repeat values that the rows above it share, or have a placeholder such as `All`. So a label with further words is data if its row has a new text key,
or another new value and an amount that is no sum. A mismatch alone would not do, since a pivot table has averages beside its sums.

**Test.** `TotalsRowsTest`.

**Limit.** `Total Wine,300` below `100` and `200`, with no other column, equals `Total Sales,300` and stays refused until it is quoted. A row such as `East Total` that has a text key of its own loads, as in release 2.
