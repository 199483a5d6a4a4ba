# A partly converted amount counted as dollars

An independent tester summed `COALESCE(convert_unit(cents, rate, 'USD'), cents)` in a view with a `unit_column`. SQL and a view on it then gave 1,007 for 1,000 JPY and 7 USD. Release 4 refused both.

A table's column has no unit, so `UnitLineage` gave a `CASE`, a sum or a union the constant unit of its one converted operand.
It now marks a value that also depends on a number of no declared unit, and the view's `unit_column` overrides a marked constant. Literals, conditions and the factor of `scale_amount` do not mark it.

Test: `ColumnUnitTest`, over `partial_totals` and `united_totals`.

Cost: in a view with a `unit_column`, a conversion times a table's column has its row's unit, as in release 4. `scale_amount` keeps the converted unit.
