# A parallel copy of MySQL at one GTID set

## Problem

A copy must equal the database at the position from which the stream continues. MySQL cannot export a snapshot to other sessions, and does not say which GTIDs a snapshot includes.

## Options

| option | verdict |
| --- | --- |
| `FLUSH TABLES WITH READ LOCK` while the sessions begin | Not built. It needs `RELOAD`, and blocks all writes while it waits for a long query. |
| `LOCK TABLES ... READ` on the mapped tables | My first plan, not built. It blocks writers behind the longest open transaction, and a lock on several tables can deadlock with the application's transactions. |
| Begin the snapshots without a lock, and correct them from the binlog | **Chosen.** It needs only `SELECT`, and the binlog reader exists anyway. |

Each snapshot includes the GTIDs that were executed before it began, and nothing that is logged after it began. A dump that does not wait reads the transactions in between, and keeps the last row of each key in memory.
The copy drops those keys from the snapshots and adds the kept rows. The argument needs `gtid_executed` to be a prefix of the log, hence `binlog_order_commits=ON`.

Opening took 130 to 300 ms with eight sessions. If the changed rows exceed a 16th of the heap, the copy starts again.

A prepared XA transaction is the exception: its rows are in the log before the window, and it commits after it. The position lists the prepared transactions that are known to be harmless, and the commit of any other starts a new copy.

## Ranges

An integer key is split evenly between its minimum and maximum. For text only the server knows the order, so it walks the index for the bounds. That is a serial scan before the copy, and I did not time it.

## Numbers

MySQL 9.6 on loopback with TLS; seven columns, of which six are mapped. The machine had 32 cores and a load average of 50 to 125 from other work, so wall times are noisy and pessimistic.

| the connector alone, on one thread | rows per core-second |
| --- | --- |
| Copy of 4M rows, 3 runs | 1.5M, 2.2M, 2.2M |
| Stream of updates, 1,000 a transaction, 5 runs | 1.7M to 2.1M |
| Stream of updates, 1 a transaction, 5 runs | 0.33M to 0.41M |

| three nodes, until a view shows it | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| First copy of 4M rows | 13.9 s | 17.2 s | 14.0 s |
| Backlog of 3M updates, rows/s | 279,000 | 315,000 | 309,000 |
| Delay at 50,000 updates/s, median and p99 in ms | 215, 810 | 301, 1,083 | 200, 485 |
| Delay at 250,000 updates/s, for 10 s | 844, 2,084 | 5,078, 5,726 | 847, 1,558 |

The connector accounts for about 2 core-seconds of such a copy, so it is not the limit.

## Test of the test

With the correction from the binlog switched off, all three cases of `MySqlContinuityTest.copiesRangesAtExactPositionUnderWrites` fail.
