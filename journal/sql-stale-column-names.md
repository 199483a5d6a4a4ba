# One view version's column names labelled another's values

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** After a view was replaced with its measures in another order, `SELECT *` swapped gross and net: in a query string that changed `snaproll.tag`, and
in an open transaction.

**Cause.** A statement was described for the schema of the session's settings when its query string arrived, and ran on the schema of its snapshot. Only the
types were compared.

**Fix.** Each statement is prepared when its turn comes, for the transaction's snapshot. The execution compares names too, and refuses a portal whose columns
have changed.

**Tests.** `SqlTransactionTest.eachStatementIsDescribedForTheSchemaThatItReads`.
