# Three suspected differences of sources and topics were not reproduced

An independent tester tried each again on release 0.4.0, and kept the data of every difference. No defect was planted to test the checkers.

| suspicion | runs | result |
| --- | --- | --- |
| 13 mismatches of a MySQL source, once attributed to a checker | 2 histories under faults: 17,351 transactions, 49,797 answers | No mismatch |
| The lake lacked an update and an insert after two Connect workers were killed | 4 runs of Debezium: 30 kills, 147,752 records | The lake equalled the topic in all. In two runs the topic lacked one row, the insert of a key update beside a kill, which is [the limit of a topic](debezium-format.md) |
| A value that the database writes during an erasure is erased | 46 rounds on PostgreSQL and MySQL, with 33 erasures, kills and resyncs | All 2,760 compared rows were equal |

In two runs of Debezium the lake got no row for 100 to 180 s after a kill. One worker's log had errors of a rebalance; the cause was not traced.
