# 'CET' meant two zones

**Found by** an independent model tester of files and schemas.

**Symptom.** A view booked an order on 1 August, and the same expression in SQL on 31 July.

**Cause.** PostgreSQL reads CET, EET, MET and WET as fixed offsets, and IANA gives them daylight saving time.

**Fix.** New DDL cannot name them. Stored views keep their rules, so that no row changes its bucket.

**Tests.** `FilterValueTest.refusesAZoneThatPostgresReadsAsAFixedOffset`.
