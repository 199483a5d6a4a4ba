# A filled row of totals doubled a sum

An independent model tester of `load` found that a pivot table's `Grand Total` loaded as data.

## Cause

The check required an empty field.

## Fix

`TotalsRows` refuses any row with such an unquoted label whose amounts are the sums of the rows above, in every dialect. That also finds subtotals. `load` checks a whole file before it sends a row.
A last row with the label is refused without the arithmetic, unless an earlier row shows that Total is a name.
Relying on the arithmetic alone failed: a second independent model tester loaded a total that was rounded, and one below `Colgate Total`.
A third found that a node, which sees one chunk, refused a brand that the whole file explains. It now leaves that check to `load` (`LoadedValuesTest.judgesTotalsByTheWholeFileInsteadOfItsLastChunk`).

Test: `AmbiguousFileTest.refusesAFilledRowOfTotals`, `refusesASubtotal`, `refusesALastRowOfTotalsWhateverPrecedesIt` and `loadsABrandThatIsNamedTotal`.

## Cost

A file with the word "total" below its first line is parsed twice. A quoted label, one in another language, and a filled subtotal of averages are data.
