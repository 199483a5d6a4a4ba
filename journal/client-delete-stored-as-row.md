# The Java client stored a record's delete as a live row

**Found by** an independent tester.

**Symptom.** A record with the component `_deleted` was acknowledged, and its key stayed, if the table had a column `deleted`. Without that column the write was refused, as was one with `_table`.

**Cause.** Jackson's snake case drops a leading underscore.

**Fix.** The client keeps these two names. Other names are translated as before, so a private field `_amount` still fills `amount`.
A second tester found that a class with a private `_deleted` and its generated getter still lost the field, so fields of these names are now always sent.

**Test.** `ColumnNamesTest`.
