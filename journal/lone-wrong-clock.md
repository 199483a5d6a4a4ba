# A lone node with a wrong clock tags days early (fixed where the store has a clock)

**Found by** the design review in [commit-clock.md](commit-clock.md).

**Symptom.** A single node that starts with its clock two days ahead tags those days, and `as_of` uses the wrong times until the clock is corrected.

**Cause.** The node has the same log, wall clock and monotonic clock as one that was down for two days, where those tags are right.

**Fix.** S3 and NFS servers have a clock of their own, in the `Date` header and in the time of a new file. For a node without peers it is now the second vote, and of two votes the one nearer to the log counts.
It votes only if it agreed with the log when the last entry was written, so a store that is always wrong has no effect. The time since that entry's write alone would not do, because a copy of a lake resets it.

**What remains** is a [requirement of the deployment](deployment-requirements.md). A local directory has the node's own clock. A lone node that is behind after a downtime can still be nearer to the log than the store, as with two nodes.
It reads exactly the times that a right node reads from a store whose clock has jumped ahead, so any rule is wrong in one of the two cases.
Refusing to commit in both was rejected, because a store's clock would then stop ingest. After a
correction, a day that ended during the error could be tagged by a rebuild. That was rejected as automatic, because a rebuild may merge all events again; `as_of` does it on request.

**Tests.** `StoreClockTest`.

**Cost.** One request at the start and every 30 s. A store whose clock falls behind during a lone node's downtime can outvote that node's right clock.
