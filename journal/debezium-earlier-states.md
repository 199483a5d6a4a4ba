# Debezium: rows at earlier states

Found by an independent model tester, on real programs: after a blocking snapshot, an amount went from 100 back to 1 until the stream had caught up.

A blocking snapshot's rows have the position of the paused stream, so the older changes that followed looked newer. Changes up to the snapshot's time, plus 250 ms,
now wait in the cursor. `DebeziumFaultTest` and `DebeziumFaultModelTest` show it. The fix is incomplete: the case passed on MySQL, and failed in one of two runs on
PostgreSQL, for a cause that was not traced.

Two other cases stay open, each with an expected failure. A connector that sends nothing for 3 s within a replay looks like one that has finished, and waiting longer
would leave a quiet table's row unwritten (`DebeziumModelTest`). Without run ids, a replay from another MySQL server can pass for new changes (`DebeziumReplayTest`).
