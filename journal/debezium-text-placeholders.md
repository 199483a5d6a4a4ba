# Debezium: a placeholder passed for a logged value

Found by an independent model tester, on real PostgreSQL with the default replica identity and a `NOT NULL timetz` column. Renumbered keys left 5 rows instead of 3 without a stop, and ordinary deletes stopped their partition.

**Cause.** Debezium fills that column of an old row with `00:00:00Z`, which was not among the known placeholders, so the old row seemed whole and different.

**Fix.** It is a placeholder now. A probe of further types and settings found two more: `{}` for `hstore`, and `P0Y0M0DT0H0M0S` under `interval.handling.mode=string`.

**Test.** `DebeziumKeyTest.appliesADeleteWithATextPlaceholder`.
