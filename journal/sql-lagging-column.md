# A lagging node denied a column in SQL

**Found by** a model developer, from reading the retry for unknown views.

**Symptom.** After a view was replaced, a node that lacked that entry answered a statement on its new column with 42703, which no client retries.

**Cause.** `SqlService` read the end of the log only after 42P01.

**Fix.** It does so after every error of names, types or values in a statement's preparation, and prepares it again.

**Cost.** Such an error takes one read of the log, and is 55000 while the lake is unreachable.

**Test.** `LaggingNodeTest.sqlDeniesNoColumnOfAnUnseenView`.
