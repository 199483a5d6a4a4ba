# Dollars were added to yen

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** Ten statements that mix currencies were answered: through outer joins, `LATERAL VALUES`, functions in `FROM`, recursive CTEs, casts, and two scans
of one currency each. Arrays and whole rows were known to pass too.

**Cause.** `UnitChecker` forgot an amount at any node that it did not know, took an outer join's condition for an equality, and did not compare the values to
which two scans were filtered.

**Fix.** An unknown node passes on all amounts of its operands. A `Unit` is a constant with its value or a variable; [only a function converts it](declared-conversions.md). The nullable side of an
outer join has a unit of its own, whose parent is the preserved side's. `UnitUnion` keeps a unit only if all branches share it or a column tells it. A recursive
CTE is checked until its columns' units repeat.

**Tests.** `SqlUnitsTest`. Release 2 fails 34 of its 37 statements that must be refused, and refuses 2 of the 38 that mix nothing.

**Cost.** A statement that the check cannot follow is refused although it may mix nothing, such as a sum that is grouped by `lower(currency)`.
