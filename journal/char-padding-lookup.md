# A CHAR(n) value was not found with its padding

**Found by** an independent model tester of files and schemas.

**Symptom.** A filter and a row lookup returned no rows for the value that an event had.

**Cause.** Only events lost their padding.

**Fix.** URL filters on such a dimension and row lookups lose it too. Literals in SQL and in DDL still keep it; to change that needs a `bpchar` type in SQL and
a new DDL version.

**Tests.** `FilterValueTest.findsUnencodedAndPaddedText`, and two expected failures beside it.
