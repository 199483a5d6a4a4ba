# Waits for an engine ignored timeouts and cancel requests

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** With `statement_timeout = 1s`, a new statement waited 22 s for an engine. One that connected to a paused engine ended after 300 s.

**Cause.** A statement was described outside the session's supervision, its time limit began once it had an engine, and a blocked thread polled no deadline.

**Fix.** `Session` supervises the preparation like the execution, with one `StatementTimer` for both. `EnginePool` ends overdue waits from a thread of its own.

**Tests.** `SqlLimitsTest.aNewStatementThatWaitsForAnEngineObeysItsTimeoutAndACancelRequest` and `theTimeLimitEndsATaskThatIsBlockedOrQueued`.
