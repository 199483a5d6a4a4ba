# Tiles at an expiring snapshot flooded the log with pins

**Found by** an independent model tester of SQL. The [fix of ownerless pins](sql-ownerless-pins.md) caused it. No release had it.

**Symptom.** One seller pipelined autocommit tiles at a snapshot in the last eighth of its retention. Commits stalled for 30 to 45 s at a time, and writes got 503.

**Cause.** Each such `SELECT` proposed a pin and its deletion, and waited for neither. The proposals displaced those of events in the sequencer's queue.

**Fix.** The pin is requested only if the transaction is still open after 10 ms, and at most four times a second for a principal on a node. Any other transaction
requests it at its session's next maintenance, within a second.

**Cost.** Such a transaction gets 72000 if its snapshot expires in that time.

**Test.** `SqlSessionTest.tilesAtAnExpiringSnapshotDoNotFloodTheLog`.
