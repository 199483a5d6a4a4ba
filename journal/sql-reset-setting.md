# RESET dropped the connection string's value

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** With `options=-c snaproll.tag=close`, `RESET snaproll.tag` read the newest snapshot: 5,101 for 101.

**Cause.** `Session` cleared the setting, where `RESET ALL` restored the defaults.

**Fix.** `Settings.reset` restores the connection's value. A snapshot and a tag are reset together.

**Tests.** `SqlTransactionTest.resetReturnsToTheValueOfTheConnectionString`.
