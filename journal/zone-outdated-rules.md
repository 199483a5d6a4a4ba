# Views followed the JDK's outdated time zone rules

**Found by** an independent model tester of files and schemas.

**Symptom.** An order of 2027-01-01 in Vancouver was booked on 2026-12-31, and `verify` agreed. With the zone in a column, `init` gave no warning.

**Cause.** The rules came from the JDK, whose database 2026a lacks the later changes of British Columbia, Alberta, Manitoba and Morocco. The lake kept them
for good, also for later views. The comparison with DuckDB covered only named zones. `load --time-zone`, zone names in events and daily tags used the JDK's rules too.

**Fix.** `TimeZones` takes a zone from the database of ThreeTen Backport, now 2026e, if that is newer than the JDK's and differs from it. A change copies the
current rules of each zone that no remaining view can use, so dropping and creating the views replaces outdated rules; earlier schema versions, and so tags,
keep theirs. `ZoneWarnings` covers zone columns, and reports outdated copies.

**Failed attempt.** Taking every zone from the library. Its build has other histories before 1970, and it loses transitions of Asia/Gaza from 2074 on.

**Cost.** A dependency of 0.5 MB, which each release must update. A PostgreSQL or DuckDB with older data now differs from the views: DuckDB 1.5.6 does for Winnipeg.

**Tests.** `DdlVersionTest.replacesOutdatedRulesOnceNoViewUsesThem` and `aLocalTimeInAFileFollowsTheSameRules`.
