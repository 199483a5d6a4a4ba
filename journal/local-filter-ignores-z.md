# A filter on a local time ignored `Z`

**Found by** an independent tester.

**Symptom.** `local_hour.gte=2027-01-05T10:30:00Z` on hours of Berlin selected from 10:30 in Berlin, which is 09:30 in UTC.

**Cause.** Filters share their parser with the literals of stored DDL, which accepts and ignores the `Z`, as PostgreSQL does.

**Fix.** `FilterBuilder` refuses it, as it did any other offset. A conversion would need the view's zone, which can differ from row to row.

**Test.** `TimeInputTest.httpRefusesAUtcTimeInAFilterOnALocalTime`.
