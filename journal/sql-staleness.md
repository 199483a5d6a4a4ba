# SQL understated its staleness

**Found by** independent model testers of SQL and of recorded client histories.

**Symptom.** A statement of 14 s reported `staleness_ms` under 90, and passed a limit of 2 s. In a transaction, only the first `SELECT` checked the limit.

**Cause.** `EngineExecution` returned the staleness of its first read, and a transaction's later reads dropped the limit with the other options.

**Fix.** `SqlService.measureStaleness` measures after the evaluation, and applies a limit that the caller has set. A transaction's reads keep that limit. The
default of 10 s applies to the choice of the snapshot, since it would otherwise end every longer statement and transaction.

**Tests.** `SqlTransactionTest.stalenessIncludesTheTimeOfTheEvaluation` and `eachSelectOfATransactionChecksItsStaleness`.
