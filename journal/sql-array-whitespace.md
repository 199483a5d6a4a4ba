# IN and = ANY stripped non-ASCII spaces

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** `reason IN (...)` with a value that ends in U+3000 returned the rows of the value without it: 5,020 for 120.

**Cause.** `Values.parseArray` used `String.strip`, which removes Unicode white space. PostgreSQL does not quote such an element.

**Fix.** Values are trimmed of ASCII white space only, as in PostgreSQL.

**Tests.** `PostgresStructureTest`, rule `text`.
