# Debezium: a restored MySQL server passed for a replication group

Suspected in a model's review of [`GtidBlocks`](debezium-group-replication.md), and then shown on real MySQL. A cold backup was started under another `server_id`, with a new connector that took no snapshot. The lake kept a row that the source had lost, without a stop.

**Cause.** The backup has the server's UUID. A second server id with a number outside the read ranges counted as a group's other member.

**Fix.** A lower number is new only if earlier transactions have shown several servers. `DebeziumOrderTest.stopsAtAServerThatWasRestoredUnderAnotherServerId` shows it.

**Cost.** A partition that has read only a group's higher block stops once if a new connector run begins in the lower one: the records are those of the restore.

**What remains.** Once an origin has had two server ids, a restore to a number outside the read ranges has the records of a change of the primary. It is one of the [failovers that lose commits](debezium-settings.md#what-no-record-shows).
