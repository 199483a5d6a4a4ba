# The key of several `FULL JOIN`s was refused unless it was nested to the left

**Found by** an independent model tester of SQL.

**Symptom.** After three `FULL JOIN`s on the unit, a sum by `COALESCE(a.u, COALESCE(b.u, COALESCE(c.u, d.u)))` got 42803. Release 2 answered it.

**Cause.** A `COALESCE` had a join's unit only if its two operands were exactly that join's sides. `COALESCE(c.u, d.u)` is the key of no join, so its operands were forgotten.

**Fix.** Such a value keeps the set of its operands, and becomes a join's unit once the set includes all sides, in any order and nesting.

**Tests.** `SqlUnitsTest` has three such statements, and four that omit a side and must be refused. A separate run of 1,570 random joins and keys, on amounts whose digits show their unit, had 897 answers, and none mixed units.
