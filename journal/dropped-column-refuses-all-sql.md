# After DROP COLUMN, SQL refused every SELECT of the current rows

An independent tester found that `SELECT COUNT(*) FROM orders` was refused until the rows were built again, and for good at a tag of that time. Release 4 answered it. The refusal of dropped columns had introduced this.

**Cause.** SQL reads current rows with all their dimensions, and the refusal counted each dimension of the query's key as used. Only HTTP had been tested.

**Fix.** A tile and a scan tell the `QueryBuilder` which dimensions no expression reads, and the refusal uses the remaining and the filtered ones. They are also in the key by which subscriptions share a refusal, which had only the view and the grant.

**Test.** `ViewDefectReadTest.sqlReadsTheOtherColumnsOfCurrentRowsWithADroppedColumn`.

**Cost.** A set of column indexes for each query of current rows, which was not timed.
