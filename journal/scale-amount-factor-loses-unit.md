# `scale_amount(0.1, cents)` lost its unit

An independent tester got 100.7 for 1,000 JPY and 7 USD from a view on a view. Release 4 refused that view.

`UnitLineage` read only the first operand of `scale_amount`. It now reads both, and ignores the second only if it is a dimension and the first is an amount.

Test: `ColumnUnitTest.refusesToMixUnits`. It costs nothing.
