# A mapping hid mixed number notations

An independent model tester of `load` found that with `--minor-units`, `1.500` below `12,50` loaded as 150 cents, and that `--decimal-separator point` accepted `12,50`.

## Cause

`load` normalized the numbers before the node could compare them, and the node normalized what `load` had left.

## Fix

Both use `NumberNotations`, and a declared point refuses a decimal comma. A column that `load` does not convert is still checked only within a request.

Test: `AmbiguousFileTest.refusesMixedNotationsInAScaledColumn` and `refusesADecimalCommaIfAPointIsDeclared`.
