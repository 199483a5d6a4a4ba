# A crash of MySQL

**Found by** a failure of `MySqlContractTest`, in MySQL's own replica: after the primary was killed, the replica stopped with `HA_ERR_KEY_NOT_FOUND`. The test's server had `innodb_flush_log_at_trx_commit=0`, so the kill could lose commits that the binlog had.
A source follows the binlog too. `MySqlContinuityTest` reproduces the effect: the stream had 11 where the restarted server had 10, without a stop.

| option | verdict |
| --- | --- |
| Refuse a server unless both `innodb_flush_log_at_trx_commit` and `sync_binlog` are 1 | It locks out the many replicas and development servers that relax them. |
| Copy again when a server with relaxed settings has restarted | The first plan, and free with the defaults. But both settings are dynamic: `SET GLOBAL` for a bulk load, a crash, and the server returns with the defaults. No reading before or after shows that. It would also copy at each clean restart. |
| Copy again after every crash | **Chosen.** It needs no setting. The price is a copy that a durable server did not need. |

The position has the server's start time. If that has changed, each binlog file since the position must end with a Rotate or a Stop event, which covers several restarts between two connects.
After a failover, all files of the new server are checked, since a replica that crashed can have a GTID without its rows.

The dump was not used for this: it omits leading files without a new GTID, and all files before the last transaction. `SHOW BINLOG EVENTS` at the computed offset of the last event reads a few bytes of each file.
The copy begins only after the proof of continuity, because a restored hot backup looks like a crash and must still stop the source.
