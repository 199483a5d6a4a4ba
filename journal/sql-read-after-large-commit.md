# A SELECT after a large INSERT was refused

**Found by** psql on three busy nodes: six of eight `SELECT`s, each after an `INSERT` of 250,000 rows, got `55000`.

**Cause.** A read waits 0.9 s for its `min_snapshot`, so that an HTTP client can try another node. No SQL client repeats a statement.

| option | result |
| --- | --- |
| `COMMIT` waits until its rows are visible | Every writer pays for the merge, also one that never reads |
| Wait until the node's own shards have the commit | With partitioned shards, another node's can still be behind |
| Repeat the session's read until 60 s after its commit | Chosen. Only a session with an unread commit waits, within `statement_timeout` |

**Test.** `SqlWriteTest.aReadWaitsUntilTheSessionsCommitIsVisible`.
