# The SQL engine had no memory for a large schema

**Found by** an independent model tester of SQL.

**Symptom.** With 990 views of 30 sums on a node of 2 GiB, every statement other than a tile got `54000: out of memory`.

**Cause.** One script defined all views, with two statements for each column. It exceeded the engine's 128 MiB.

**Fix.** Each view has a script of its own. A failed installation is repeated from its start, as before.

**Test.** `CatalogTest.theSmallestEngineTakesAThousandWideViews`.
