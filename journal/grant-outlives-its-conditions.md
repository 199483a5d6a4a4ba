# A later change widened what a grant showed

**Found by** two independent testers of release 4.

**Symptom.** After `ALTER TABLE products ADD seller_id`, a seller read another's cost through a granted join. And a column that an ungranted parent gained reached the sellers through a granted `SELECT *`.

**Cause.** Isolation was checked only at the `GRANT`. A dependant's text was compiled again, star included.

**Fix.** `GrantedIsolation` checks the granted views after table DDL, and the change is refused until a `REVOKE`. That includes a child table, such as `refunds`, that gains the dimension. Where release 4 accepted it, sellers [get 403](view-defects.md). An implicit replacement must keep its column names.

A table that has single sellers' rows from the start, under a name such as `owner_id`, still counts as reference data: nothing in the schema says otherwise.

**Tests.** `ViewDependencyTest.refusesAColumnThatEndsTheIsolationOfAGrantedView` and `refusesAColumnThatAStarWouldAddToAChild`, `ViewDefectReadTest`, `RandomDdlTest`.

**Cost.** PostgreSQL would keep the child's columns; here the child must be replaced in the same change.
