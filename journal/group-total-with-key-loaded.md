# `East Total` was loaded if its key held a count

An independent model tester of `load` loaded `East Total,3,600.60` below three rows of `East`, which doubled the sum.

**Cause.** [The exception for names](name-taken-for-totals.md) took any row with a new text key for data.

**Fix.** A label that is the column's previous value and then `Total` has no such exception.

**Test.** `TotalsRowsTest.refusesARowThatMayHoldTotals`.

**Cost and limit.** Such a row still loads if the row above it lacks the name of its group.

The comparison now also ignores case, and empty cells below the name of the group. Without that name above it, the row equals `Colgate Total`, and loads.
