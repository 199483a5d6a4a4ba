# Debezium: the last change of a replay was dropped

Found by an independent model tester of the connectors, on real programs, as a regression of [the fix for restarts within a transaction](debezium-restart-in-transaction.md). None of these stopped the partition:

- After a replay of a large MySQL transaction, its last row kept an earlier state permanently.
- After a graceful restart, an insert that equalled the last one before the restart was lost.
- A second replay from the transaction's start showed its intermediate states.

## Cause

A change that equals the latest one was dropped unless its key still waited. But the rows before it may have been written early, over that change.
The rows of the last binlog event did not count as repeats, so one replay put the next in doubt.

## Fix

Once a row of unknown order has been written, a change that equals the latest is written too. The same holds in a replay that an operator has accepted, which had the same bug.
If that change deletes a row that may have moved to another partition, no version is known to be right, and the partition stops.
A run that repeats the transaction from its start in the same log is compared by offset and row, and no longer by content.

`BinlogRestartTest` has each case, and a seeded model of restarts, replays, compression and failovers. Its first version failed for 24 of 100 seeds without the fix.

The first attempt still lost rows for 1 of 1,500 seeds: when a further run continued the transaction, waiting new rows got a version from before it. A change that may end a replay no longer supplies that version.

The model also found that a second long replay stopped the partition, because the first one's rows had been written early. Those of a finished replay are current, and no longer count as a gap
(`passesTwoLongReplaysWithoutReachingThePartitionEnd`).

## What remains

A replay of a compressed transaction can show its intermediate states, an expected failure in that test. Let a run send the changes A, B and C, and its successor A, all with one offset and row index.
Either the transaction is A, B, C and the replay has paused, or it is A, B, C, A and complete. The first needs C's state and the second A's, and no further record need follow the second.
