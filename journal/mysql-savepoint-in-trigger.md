# `ROLLBACK TO SAVEPOINT` in a MySQL trigger lost a committed row

**Found by** an independent tester.

**Symptom.** An `INSERT` of two rows failed at the second, after the first one's trigger had rolled back to a savepoint. The client committed. MySQL had the first row, the lake lacked it, and the source went on streaming.

**Cause.** The binlog is wrong. On MySQL 9.6.0 the table had the row, and `SHOW BINLOG EVENTS` had no event of that transaction at all. So no reader can detect it.

**Fix.** `StoredPrograms` refuses a function or a trigger with that statement, also in a procedure that it calls, as it does one with a temporary table: before each copy and verification, and when the binlog shows its creation.
A source that was already streaming beside such a trigger stops at its next copy.
The first version looked only for the two words, and a second tester stopped every source with an error message that had them. It now looks for the whole statement.

**Test.** `MySqlTriggerTest.stopsAtATriggerThatRollsBackToASavepoint`.
