# A converted price times a quantity was refused

An independent tester upgraded a lake with `SUM(convert_unit(cents, rate, 'USD') * quantity)` over a view of rows. `verify` exited with 2, and the same SQL got `42803`.

Every numeric dimension had become an amount, and both checks treated a product like a sum.
A conversion that is multiplied or divided by a dimension now keeps a constant unit. In a view, its product or quotient with a measure has that measure's unit.
`cents * usd / usd` must stay refused, because the constant cancels. So a scaled conversion that is divided by an unscaled one has no known unit.

Test: `ColumnUnitTest`, over `items`.

Cost: SQL accepts the product only where `convert_unit` and the view's column are its direct operands. Elsewhere it needs `scale_amount`.
A sum of the quantity alone, or the `MAX` of a year, must still be within one unit.
