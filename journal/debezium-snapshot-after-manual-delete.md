# Debezium: a snapshot did not restore deleted rows

Found by an independent model tester, on real programs. After a truncate, an operator deleted all rows and took an incremental snapshot. MySQL got 0 of 10 rows back, and PostgreSQL 9.

**Cause.** A read got the version of the partition's last change, and a delete wins between equal versions.

**Fix.** Each [position of a read](debezium-read-positions.md) raises the partition's versions by at least 2.

**Test.** `DebeziumFaultTest.restoresARowThatAnOperatorHasDeletedByAnIncrementalSnapshot`.
