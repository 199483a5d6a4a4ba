# A transaction lost its snapshot after a slow first SELECT

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** With a retention of 60 s, a first `SELECT` took 45 s, and 22 s later the next got 72000.

**Cause.** The pin's timer started when the statement ended, with the staleness of its start.

**Fix.** The session holds the snapshot as soon as the first read has chosen it, so the pin is created while the statement runs.

**Tests.** `SqlTransactionTest.aTransactionPinsItsSnapshotDuringItsFirstSelect`.
