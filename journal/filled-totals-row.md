# A filled row of totals doubled a sum

An independent model tester of `load` found that a pivot table's `Grand Total` loaded as data.

## Cause

The check required an empty field.

## Fix

A last row with that label is also refused if any row precedes it. Such a value now needs quotes there. Subtotals, lowercase labels and other dialects are still not recognized.

Test: `AmbiguousFileTest.refusesAFilledRowOfTotals`.
