# Current rows

## Problem

A seller could not list the orders behind a total, and the Iceberg table had every event, so a plain `SUM` counted amended and deleted orders. Neither the key index, which is in hash order, nor the packs,
which are in arrival order, can find one seller's day. The goal was that day in 100 ms at 100M orders, at any snapshot, and an Iceberg table that is exact at one snapshot.

## Two designs

| | Parquet by day, and a log of row changes | A view of all columns |
| --- | --- | --- |
| A read at a snapshot | Base files, their position deletes, and the log's tail, which needs an index by seller on the serving nodes | The shards' own read |
| Pins, tags, sessions, grants, bulk build, recovery, `verify` | Each is new: file lists in the log, their retention, a builder, a SQL relation | Inherited |
| Erasure | A new phase | Not inherited; see below |
| Bytes a row | 25 in the lake, as measured for the files that are exported now | 130 in the lake and on each replica, and 25 for Iceberg |
| An amendment, in Iceberg | A position delete | Its day is written again |
| Reach | The production size, 700 billion rows | What a replica's disk holds: 13 GB for 100M rows |

The first was not built, so its read time is not measured. The second was chosen because its guarantee is short: *the rows are a view, and an Iceberg snapshot has for each day the files named by that day's
digest at the lake's snapshot*. It does not reach the production size, and a table that needs that needs the first design.

## What a plain view lacked

All runs were on a shared guest of 32 cores at a load average of 45 to 130, so processor time is the reliable figure.

- **Order.** A view's first timestamp becomes its time dimension, with a page for each 32 microseconds, and a seller's series are in the order of their other values. The rows' view has no time dimension, and its
  keys are the seller, the time in a sortable form, and the rest. A read merges the layers' ranges instead of searching each layer for each row. This followed from reading the code; the plain view was not timed.
- **Heap.** Every dimension had posting lists, which took half of the apply's samples. Only the shard column has them now, and numbers are in arrays.

| 3.7M events at 87,000/s, one node, whole process | processor seconds | heap for a row |
| --- | --- | --- |
| Without current rows | 111, 99, 104, 103 | |
| With posting lists | 189, 163, 178, 177 | 610 bytes |
| Without them | 157, 145 | 365 bytes |

Each run with rows ran at the same time as one without; a third run of the last row timed out, as did its control. The 2M events of the history loaded at 174,000 and 88,000 a second, against 308,000 and 159,000.
The change log grew from 20 to 186 MB. At load 129 the run with rows missed the second from send to visible at p99 (2.5 s against 0.2 s); at load 48 it had 112 ms against 74.
The first page of a day of 128,000 rows on the heap fell from 80 to 15 ms.

## One seller's day

6M orders over 400 days and 87,000 events/s for 35 s, from 4,000 sellers into 4 shards: 8.8M rows, and as many in a shard as 140M in 64. A read touches one shard, but a real 100M rows were not loaded.
That run missed the second from send to visible too (p99 2.4 s, at load 65 to 120, beside the queries).

| rows of the day | first page | all rows | when |
| --- | --- | --- | --- |
| 206,000 | 49 ms | 3.4 s | During ingest |
| 27,000 | 8 ms | 148 ms | After ingest |
| 22,000 | 5 ms | 67 ms | After a restart, idle |
| 1,700, five days old | 8 ms | 8 ms | After ingest |

A page is within the goal at any size. A whole day costs 3 us a row, so it is within 100 ms up to about 30,000 rows, and half as many through SQL.

A later run loaded 10M orders of 100 days into one node (64 shards, `-Xmx6g`, 8 processors visible, load average 98 to 124), and then set the options. A seller's share was inversely proportional to its id, among 100,000.
The backfill took 62 s, and the first Iceberg version 59 s more. The node's disk had 2.1 GB and the lake 2.7 GB, which left no room for a larger table. Each cell is the median and the slowest of 60 random days in ms,
from one client, and every answer had the count or the sum that DuckDB computed from the input. The ingest, of 87,000 events/s for 12 s, added 1.1M orders of a later day.

| rows of the day | when | first page | all rows | `SUM` in SQL |
| --- | --- | --- | --- | --- |
| 84 | Just after the backfill | 3, 16 | 2, 15 | 26, 2,264 (these were the node's first SQL statements) |
| 84 | Idle | 1, 13 | 1, 6 | 2, 8 |
| 84 | During ingest | 1, 12 | 1, 8 | 3, 9 |
| 1,575 | Just after the backfill | 9, 19 | 7, 21 | 19, 79 |
| 1,575 | Idle | 7, 13 | 7, 17 | 8, 18 |
| 1,575 | During ingest | 7, 14 | 9, 18 | 10, 23 |
| 6,021 | Just after the backfill | 8, 17 | 22, 45 | 22, 90 |
| 6,021 | Idle | 6, 13 | 20, 33 | 19, 31 |
| 6,021 | During ingest | 11, 25 | 32, 71 | 29, 52 |

## Wrong guesses

- **An export has no row limit, so a large table is only slow.** An export that exceeds 96 MB is split by the hash of its keys, and each part scanned the whole table: quadratic. The first splits of rows now follow the shard hash.
- **Then always split by the shard hash.** One seller's rows all fall in one such part, so its export failed and rescanned at three levels: a `SUM` over 290,000 rows took 49 s beside an export, and over 15 s alone. A query that lists sellers is split by whole keys
  at once: 4.7 s. Parts also skip other sellers before any lookup, and the publisher reads 250,000 rows at a time instead of 500,000. Together, the export of 8.8M rows fell from about 170 s at load 120 to 42 s at load 50; they were not timed apart.
- **The view inherits erasure.** An erasure refuses a column that a view reads at any tag, and this view reads them all.
- **Any backfill may wait for an erasure.** The simulation found an ordinary view that waited for an erasure, which waited for a pin.
- **A tag can have today's columns in Iceberg.** Its files lack a later column, which is then NULL even if it has a `DEFAULT`. Each Iceberg snapshot now names the schema of its own rows. The table of events uses identity
  partitions for that, but pyiceberg 0.11.1 ignores one whose value is 0, false or empty.

## Erasure

| option | outcome |
| --- | --- |
| Refuse, as for a view | With daily tags, nothing could ever be erased |
| Rewrite the rows in every segment, undo log and change in flight | Not built: replicas erase at different times, so their sums and digests would differ |
| Delete the tags' checkpoints, and replay them from the erased events | Not built: a replay of all history for each erasure, with the tags unavailable |
| Discard the rows at all snapshots, and build them again | Chosen |

The entry that starts the erasure also replaces the views, so no bucket retracts a row with other values than it added. The new backfill waits until the events are rewritten. The checkpoint of a pin or tag is written again without
the discarded tables, and names the schema version that a reader must know, or a lagging node would answer with no rows. The price is that queries get 503 meanwhile, and that a tag's rows must be [computed again](erasure-discards-tagged-rows.md).

## Iceberg

A second view sums a 64-bit hash of each day's rows. A file's key has its day's count and digest, so the store's listing is the only state: a new publisher, a tag and a repair all run the same round. Scanning the rows for the digests
would have cost the whole table for each version. Deletion vectors or position deletes would spare the rewrite of amended days, but need the difference of two snapshots row by row; pyiceberg cannot read equality deletes.

Event files had no field ids, and `INT64` for every decimal. New ones follow the specification. A merged pack is one Parquet schema over several files, so a merge now starts a new file where the schema changes.
A lake of release 1 with a `DECIMAL(6,2)`, continued by this release through two levels of merges, gave the same sums in Spark 4.1.1 with Iceberg 1.12.0, in pyiceberg and in the cluster.
