# A `bpchar[]` of one unit was refused as mixing units

**Found by** an independent model tester of SQL.

**Symptom.** On a `VARCHAR` unit column, `currency = ANY($1)` with a `bpchar[]` of one element got 42803. Release 2 answered it, and also `ANY($1::char(3)[])`, which was refused on every text type.

**Cause.** PostgreSQL casts the column to `bpchar`, which ignores trailing spaces. The shards cannot apply that condition, so it was not recorded, and the unit check did not see it either. A cast of an array to a length was not taken for a constant.

**Fix.** The condition is recorded with `ignoresPadding`, which keeps it from the shards. `ConstantFormatter` writes the length.

**Limit.** Such a comparison takes `'USD'` and `'USD '` for one unit, as it already did with a single `bpchar`.

**Test.** `SqlUnitsTest.anArrayOfOnePaddedValueSelectsOneUnit`.
