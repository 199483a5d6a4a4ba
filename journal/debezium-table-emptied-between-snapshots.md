# Debezium: a table that was emptied between two initial snapshots kept its rows

Found by an independent model tester, on real PostgreSQL and MySQL. A worker crashed before its first offset commit, the table was emptied, and the connector repeated its snapshot. The lake had 4 rows and the source 1, without a stop. It is not fixed.

A repeated snapshot stops a partition at its first read, and an empty table has none. So the topic has one run's reads and then another's changes, as after any restart, and no rule on that topic can be right for both.
Another table of the connector stops if it has rows. Stopping every table of that connector with it was not built.

`DebeziumSnapshotTest.removesTheRowsOfATableThatIsEmptiedBetweenTwoInitialSnapshots` is the expected failure.
