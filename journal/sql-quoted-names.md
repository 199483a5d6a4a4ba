# A quoted column name bound to an outer column

**Found by** an independent model tester of the fix of unquoted names, before a release.

**Symptom.** With a column `"Day"`, the word `day` anywhere in a query, as in `extract(day FROM x)`, gave 5,100 for 100.

**Cause.** The engine had every column in lower case, and a quoted name was lowered only if the query lacked that word.

**Fix.** `NameFolding` chooses each column's spelling for each query. It is the declared one, unless the query names the column only without quotes.

A first version also lowered a column that two views spelled differently. Another model tester then got 5,100 for 100 from `day = "Day"` in a subquery. Such a
column is now lowered only if neither its DDL nor the query quotes it, which gives PostgreSQL's bindings.

**Tests.** `SqlSpellingTest.aColumnKeepsItsDeclaredSpelling`.

**Cost.** An engine creates its views again when two consecutive queries need different spellings.
