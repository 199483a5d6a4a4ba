# A seller's short transactions left 1,000 pins without an owner

**Found by** an independent model tester of the [leader's pins](sql-paused-transaction.md), which caused it. No release had it.

**Symptom.** On a healthy node, one seller ran transactions of 0.6 s at the oldest retained snapshot. After 45 s, 1,000 pins remained for 10 minutes, against
its limit of 4. They used up the leader's pins, so an admin's transaction on a paused node got 72000.

**Cause.** A node reported a transaction's snapshot at once, but requested the caller's pin only after 1 s. If the snapshot expired in between, the leader pinned it.

**Fix.** A transaction that begins in the last eighth of its snapshot's retention, or the last 3 s, is not reported. It requests its own pin at once, unless a pin
or tag holds the snapshot. Every other transaction of a healthy node has its own pin, or a refusal, before the expiry. A report also lists no more snapshots for
a principal than it may pin, so a seller's many connections cannot use up the leader's pins during a pause.

**Cost.** A `SELECT` at such a snapshot adds two log commands. If its pin is not committed before the expiry, the transaction gets 72000, as in release 2.

**Rejected design.** Pinning only for silent nodes loses a snapshot that expires after its node has resumed, but before its own pin is committed.

**Tests.** `SqlSessionTest.aTransactionAtAnExpiringSnapshotLeavesNoPin` and `TransactionPinsTest.pinsNoMoreForACallerThanItsOwnLimit` fail without the fix. The
original run leaves 0 pins, and the admin's transaction keeps its snapshot.
