# A paused node's transactions lost their snapshots when the others restarted

**Found by** an independent model tester of the [leader's pins](sql-paused-transaction.md).

**Symptom.** One of two nodes was paused beyond the retention, and the other restarted meanwhile. All 10 open transactions got 72000. No answer was wrong.

**Cause.** The paused node's last report existed only in the other nodes' memory.

**Fix.** The leader adds `set_silent_transactions` to its next entry whenever the snapshots of silent nodes differ from those in the state. The node's removal
is such an entry. A leader without a report of that process uses the state's list. The list ends when the process reports again, is replaced, or all its snapshots have expired.

**Cost.** A log command and a manifest field of feature level 3, with about 100 ids for each silent node that has had a SQL session. It causes no entry of its own.

**Rejected design.** Pinning as soon as a node is silent would leave about 100 pins for 10 minutes after each brief pause.

**Limit.** If every other node stops before the leader has appended an entry during the silence, the report is lost. Covering that needs a log command for each
transaction. `TransactionPinsTest.pinsAfterARestartAtTheStartOfThePause` is an expected failure.

**Tests.** `TransactionPinsTest.aRestartedLeaderPinsWhatASilentPeerHadReported` fails without the fix. In the original runs, with two and with three nodes, all 10
transactions keep their answers.
