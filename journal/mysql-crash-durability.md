# A crash of MySQL without its default durability

**Found by** a failure of `MySqlContractTest`, in MySQL's own replica: after the primary was killed, the replica stopped with `HA_ERR_KEY_NOT_FOUND`. The test's server had `innodb_flush_log_at_trx_commit=0`, so the kill could lose commits that the binlog had.
A source follows the binlog too, so its tables would then differ from the database, without a stop. That effect on the lake is inferred; the test failed before it compared them.

The test's server now writes its redo log at each commit. The source is unchanged, and the case is a known issue.

| option | verdict |
| --- | --- |
| Refuse a server unless both `innodb_flush_log_at_trx_commit` and `sync_binlog` are 1 | It locks out the many replicas and development servers that relax them. |
| Copy again when such a server has restarted since the position | It needs no operator, and costs nothing with the defaults. The position must then identify the server's start. Not built yet. |
