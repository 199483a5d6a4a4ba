# A refused erasure did not name the pins in its way

**Found by** an independent model tester of the [leader's pins](sql-paused-transaction.md).

**Symptom.** After a view was dropped and a node that had served SQL was killed, an erasure got 400 beyond the retention. The message named none of the 97 pins.

**Cause.** The leader cannot tell a killed node from a paused one, so it pins what that node may read, for 10 minutes. No route lists pins.

**Fix.** The refusal lists the pins whose snapshots have the view, so that an admin can delete them. It remains a refusal, because those snapshots have the value.

**Test.** `SqlSessionTest.aRefusedErasureNamesThePinsOfTransactions` fails without the fix.
