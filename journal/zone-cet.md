# 'CET' meant two zones

**Found by** an independent model tester of files and schemas.

**Symptom.** A view booked an order on 1 August, and the same expression in SQL on 31 July.

**Cause.** PostgreSQL reads CET, EET, MET and WET as fixed offsets, and IANA gives them daylight saving time.

**Fix.** New DDL cannot name them, and a view of `ddl_version` 3 refuses an event that has one in its zone column. Which of the two zones the writer
meant is unknown. A stored view keeps IANA's rules: a retraction must reach the group that its row was added to, and a tag's totals must not change.
Creating the view again gives it the new meaning. The tester's script now ends at `init`'s refusal. A copy that accepts a refusal only if it names the zone and leaves no file passes, as does the control.

**Tests.** `FilterValueTest.refusesAZoneThatPostgresReadsAsAFixedOffset` and `DdlVersionTest.refusesAnAmbiguousZoneInAColumn`.
