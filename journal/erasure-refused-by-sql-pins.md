# A refused erasure did not explain the pins of a lost node

**Found by** an independent model tester of the core.

**Symptom.** After a node was killed, the erasure of a dropped view's column was refused with a list of `sql-N` pins that no caller had created.

**Cause.** They are the [leader's pins](sql-paused-transaction.md), which are never renewed. The message said neither what they are nor when they end.

**Fix.** It says both. The wait stays, because the leader cannot tell a killed node from a paused one; an admin can delete the pins.

**Test.** `SqlSessionTest.aRefusedErasureNamesThePinsOfTransactions`.
