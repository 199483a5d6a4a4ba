# Debezium: a change of the key's type within a transaction

Found by an independent model tester, on real PostgreSQL with three partitions. A transaction updated all rows, widened the key and updated them again, while another session committed. Up to 4 of 30 rows kept the first value.

**Cause.** Both updates got the version of the previous commit, in different partitions, so the one that was read last won.

**Fix.** A partition whose layout changes at such a change continues 16 above that version, which is less than a commit record's length. One that has had no layout continues 8 above it.
If a cursor shows that the transaction has already reached that version, the partition stops.

**Tests.** `DebeziumKeyTest.ordersTheChangesAroundANewKeyTypeWithinOneTransaction` and `stopsAtANewKeyTypeWithinATransactionWhoseDeletesHaveRaisedItsVersions`.

**What remains.** The stop needs the earlier changes in a committed cursor. Without that, the order is still wrong if both partitions were empty, or after eight or more deletes or a second change of the type in that transaction.
Stopping at every first change of a layout before the previous commit would halt ordinary topics under concurrent writes. `DebeziumKeyTest` has the expected failure.
