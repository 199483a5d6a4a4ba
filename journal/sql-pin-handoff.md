# A transaction loses a snapshot whose only pin ends just after its first `SELECT`

**Found by** an independent model tester of SQL. It is still open, and release 2 has it too.

**Symptom.** Five transactions began at a pinned snapshot beyond the retention, and the pin was deleted at once. Each got 72000 at its second `SELECT`. No answer was wrong.

**Cause.** A transaction at a held snapshot requests its own pin only after 1 to 2 s.

**No fix was built.** The first `SELECT` would have to wait for the commit of a pin. psycopg opens a transaction for each tile, so every tile at an old pin would add two log commands,
which [has stalled commits](sql-early-pin-flood.md). A pin of the leader at the deletion would let a caller [leave ownerless pins](sql-ownerless-pins.md).

**Test.** `LongReadTest.aTransactionKeepsItsSnapshotIfAnotherPinEndsAfterItsFirstSelect` is an expected failure.
