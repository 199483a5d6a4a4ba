# The Java client sent a filter as a query parameter

**Found by** an independent tester.

**Symptom.** On current rows with a column `limit`, `where("limit", 500)` returned all rows, and `where("offset", 2)` skipped two.

**Cause.** Such a column needs `limit.eq=`, and `Query` always wrote the plain name.

**Fix.** `Query` adds the suffix to every name of a parameter. It does not know the kind of the view, so a node now accepts the suffix for such a dimension of any view.

**Test.** `ColumnNamesTest`.
