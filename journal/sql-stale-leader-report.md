# A new leader's older report replaced a paused node's snapshots

**Found by** an independent model tester of the [log's list of silent transactions](sql-pause-during-restart.md).

**Symptom.** A paused node's transactions got 72000 if the next leader had itself been paused when they began.

**Cause.** That leader replaced the log's list by one from its own last report.

**Fix.** It keeps the union of both, until the process reports again.

**Test.** `TransactionPinsTest.aLeaderWithAnOlderReportPinsWhatTheLogLists`.
