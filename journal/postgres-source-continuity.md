# Proving that PostgreSQL still has a source's history

## The problem

After a restore from a file copy, Debezium continued at its LSN in another history: the lake kept 10 lost orders and missed 10 new ones.

## Options

| option | verdict |
| --- | --- |
| Compare the system identifier and the timeline | A restored file copy has the same of both. A failover without loss has another timeline, and should continue. |
| Compare the slot's `confirmed_flush_lsn` with the position | It finds an advanced slot, but a restored slot is simply behind, like one after a crash. Kept as a second check. |
| Receive the last committed transaction again, with the same LSN, id and commit time | **Chosen.** |

The slot is acknowledged only up to the start of that commit record. A keepalive's LSN is never acknowledged, because nothing could prove it later; an idle source commits a logical message instead.
Each copy has its own slot, so a node that resumes after a pause cannot drop or move its successor's.

## Why not `PGReplicationStream`

These follow from reading the driver's and the server's behaviour; the first version already avoided them.

- A server that shuts down waits until its client reports the end of the log as flushed, which this design never does. It uses the received LSN if the flushed one is 0, so each status that acknowledges
  is followed by one that does not. `PostgresHistoryTest` stops the server under a running source.
- The driver's stream treats a read timeout as the moment to send a status, and reads on. The connector needs a timeout to end the connection.
- It answers the server only while it is read, so a long commit of the lake would exceed `wal_sender_timeout`.

The connector uses the driver's `CopyDual` on a thread of its own. The driver also allocates any length that the server announces, and `maxResultBuffer` does not cover COPY data. One row with a large
ignored column would end each node that took the source over. A column list in the publication would omit such columns, but makes PostgreSQL refuse the application's `DROP COLUMN`, and its updates under
`REPLICA IDENTITY FULL`. So `CopyReader` looks at the length in the driver's buffer, by reflection.

## Timings

`PostgresSourceBenchmark`, with 3 million rows, at a load average of 45 to 155 on 32 cores. Rates are rows/s.

| run | `load` | first copy | backlog | commit to view, median and maximum |
| --- | --- | --- | --- | --- |
| 1 | 239,884 | 340,676 | | |
| 2 | 284,468 | 433,588 | | |
| 3 | 170,183 | 198,583 | | |
| 4 | 91,818 | | | |
| 5 | 188,584 | 261,301 | 151,487 | 242 ms, 256 ms |
| 6 | 205,648 | 351,823 | 150,923 | 242 ms, 252 ms |

Faults of the benchmark itself ended runs 1 to 4 early. The copy was faster than `load` in each pair. The backlog misses the target of 250,000 rows/s, and has not been profiled:
the server's one WAL sender, the test's proxy and the node's one decoding thread are the candidates.
