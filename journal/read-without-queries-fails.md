# `SELECT 1` failed after a write

**Found by** `PostgresClientsTest.pythonDriversWriteAndPage`, in SQLAlchemy's ping of a pooled connection. No release had it.

**Cause.** A statement without a view is a read without queries. If it must wait for its session's snapshot, it reaches `ScanPool.runPart`, which took the limit of its queue from the first query.

**Fix.** Such a read gets the ordinary limit. That test failed in most runs without the fix.
