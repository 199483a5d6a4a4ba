# Debezium: a MySQL connector that restarts within a transaction

Found by an independent model tester of the connectors, on real programs. A task was restarted while it sent a transaction of 20,000 inserts,
which also set one row to 1 and back to 0 around each. Over 17,000 inserts were lost, without a stop.

## Cause

The new run continued after the last record. One of its changes equalled a recent one, which passed for the start of a replay. Every later change then counted
as applied: it was not written while the partition was quiet, and was dropped beyond 256 KiB.

## Fix

Equal content no longer shows a replay. Another run's changes in the latest transaction count as applied only if that run has repeated the transaction's first change
at the same file and offset, and until it reaches the latest offset. All others wait, and are then written in the partition's order, which ends at the source's state in both cases.

Comparing only the offsets was rejected by reasoning: a compressed transaction has one offset, and another server may use the same file number. `BinlogRestartTest` has both, and the tester's case.

## Cost

A replay of the last transaction without that proof can show its intermediate states, if it pauses for 3 s or exceeds 256 KiB.
