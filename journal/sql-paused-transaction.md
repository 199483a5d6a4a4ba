# A transaction lost its snapshot while its node was paused

**Found by** a model's check of recorded client histories under faults.

**Symptom.** After a pause of its node that outlasted the retention, a transaction's next `SELECT` got 72000. No answer was wrong.

**Cause.** A transaction creates its pin after half of the retention, which a paused node cannot do.

**Fix.** Heartbeats list the snapshots of transactions whose pin is not yet granted or refused. Every node keeps the last list of each process. If the leader's
next entry would expire such a snapshot, it adds `pin_before_expiry`, which the log applies before the expiry; so a lone node is covered too. A transaction may
begin after the last heartbeat, so for a silent node that has had a SQL session the leader also pins the 32 snapshots before its last report and the 64 after it.
These pins have no owner, last 10 minutes, and have a limit of their own, 1,000. They are ordinary pins otherwise, so replicas, checkpoints and erasures need no change.

**Cost.** A log command of feature level 3, and a field of the heartbeat. A healthy node causes no entry. A killed node that stays down beyond the retention leaves
about 97 pins, and `erase` refuses a column of a view that they have, as with any pin.

**Limits.** A transaction still gets 72000 after a pause that outlasts the pins, or if it began outside that range while its node reached no other.
The leader cannot tell such a node from a killed one, so covering them would keep history without bound. `TransactionPinsTest.pinsForAsLongAsThePauseLasts` and
`pinsATransactionThatBeginsOnAPartitionedPeer` are expected failures.

**Failed attempt.** The range first ended at the snapshot at which the silence was detected. A node that resumed, began a transaction and was paused again before
a heartbeat's round trip lost that snapshot.

| rejected design | objection |
| --- | --- |
| Pin at the first `SELECT`, or after 1 s | psycopg opens a transaction for each tile, which would add two log commands to it and use up a seller's 4 pins. |
| Keep the snapshot in the paused node's shards | The node may lack some shards, evict them, or restore them from checkpoints when it resumes. |
| Delay all expiry for a silent node | A killed node would multiply every shard's history, while the cluster is short of a node. |
| Rebuild the expired snapshot, as for a past tag | Any seller could start a replay of the lake. |

**Tests.** `SqlTest.aTransactionKeepsItsSnapshotWhileItsNodeIsPaused` and `aTransactionKeepsItsSnapshotWhileTheOnlyNodeIsPaused` get 72000 without the fix;
`TransactionPinsTest` checks what is pinned. In four runs on three nodes under ingest, 40 transactions began in the last seconds before a pause: of the leader for
80 s at the default retention, of all nodes, and of a follower with 1 and with 2 replicas. None got 72000, against 39 of 40 on release 2. Four that read directly
after the pause got 55000, because their node had not caught up.
