# Rows before the header were skipped as titles

An independent model tester of `load` saw rows vanish that preceded a wider header. Sorting a file does that to rows with a NULL.

## Cause

Any line with fewer values than the header counted as a title.

## Fix

`HiddenRows` refuses such a line if it has several values, they fit the header's columns, and one is a number or a time. `Created:,2027-01-05` is still a title.

Test: `AmbiguousFileTest.refusesRowsBeforeAWiderHeader` and `skipsTitlesThatCannotBeRows`.

## Limit

A line of only text cannot be told from a title, and is skipped.
