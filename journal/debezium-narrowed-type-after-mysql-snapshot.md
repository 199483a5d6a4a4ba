# Debezium: a server's time zone hid a narrowed type

Found by an independent model tester, on real MySQL at +08:00. After the initial snapshot, `ALTER TABLE` rounded a decimal without a stop.

**Cause.** [The check](debezium-narrowed-decimal.md) passes a change that precedes the snapshot. A MySQL snapshot's source time includes the zone's offset, so the changes of eight hours seemed to.

**Fix.** It uses the connector's time for MySQL's reads. A worker's clock that is ahead delays the check by as much.

**Test.** `DebeziumSettingsTest.stopsAtANarrowedTypeAfterAMySqlSnapshotEastOfUtc`.
