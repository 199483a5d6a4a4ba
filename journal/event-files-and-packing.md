# Event files and packing

## Problem

Ingest writes 50 to 500 Parquet files a second, of 1 to 2,000 rows. Each is read by every merge node and once more for
packing, so the fixed cost of a file matters more than the cost of a row.

The numbers are for the `orders` table of the marketplace schema with random keys, an in-memory store, JDK 25 with G1
and `-XX:ActiveProcessorCount=4`, on a shared 32-core AMD EPYC. CPU time is that of the whole process, after warm-up,
averaged over 1,000 to 3,000 files. Variants ran side by side in separate processes, not alternately.

## Encoding of small files

This section and the next describe Hardwood's public writer, which [the write path](write-path.md) later replaced.

One run each, before the buffer change below.

| variant | write CPU, 1 / 350 / 2,000 rows (µs) | size at 350 / 2,000 rows (bytes) |
| --- | --- | --- |
| Hardwood's automatic dictionaries, zstd | 596 / 1,050 / 3,060 | 8,526 / 36,828 |
| Plain, zstd (chosen) | 473 / 753 / 1,760 | 8,115 / 35,682 |
| Plain, uncompressed | 273 / 396 / 1,010 | 30,301 / 164,268 |

Dictionaries were both slower and larger. No compression saves 0.2 to 0.75 ms a file but makes it 3.7 to 4.6 times as
large, and a replaced file stays for an hour by default. Packs keep the automatic dictionaries.

## Writer buffers

The writer allocated 4.2 MB for a file of one row. The first guess was the 1 MiB page target: 4, 16 and 64 KiB changed
nothing. An allocation profile showed the value encoders, which are sized from the row group target. That target now
follows the size of the rows.

| row group target | allocation, 1 / 350 / 2,000 rows (KB) | write CPU (µs) |
| --- | --- | --- |
| 32 MiB, one run | 4,261 / 4,399 / 5,009 | 473 / 753 / 1,760 |
| Twice the rows' heap size, six runs (chosen) | 117 / 289 / 1,283 | 186–230 / 416–506 / 1,240–1,720 |

## Reader

Hardwood's public column readers start two virtual threads for each column and decode each page on a pool. The other
option walks the pages on the calling thread with Hardwood's internal `PageDecoder`. Three runs each, under a load
average above 100:

| reader | read CPU, 1 / 350 / 2,000 rows (µs) | wall time at 350 rows (µs) |
| --- | --- | --- |
| Public column readers (commit 557bb23) | 643–696 / 943–1,086 / 1,680–1,730 | 770–867 |
| Page decoder on the calling thread (chosen) | 156–160 / 223–260 / 470–580 | 257–306 |

With idle cores the public readers cost more still: 1,483 / 1,703 / 2,620 µs in one run. The price of the choice is a
dependency on internal classes of a beta. They are used only in `EventFileReader`, the version is pinned, and
`EventFilesTest` compares every type with the input and with DuckDB.

## Packs

A pack of 1,000,000 rows is 17 bytes a row, against 23 in files of 350 rows. After the first repetition it took 0.7 to
1.5 CPU-seconds to write and 0.4 to 0.9 to read by snapshot. The remaining choices were reasoned, not measured:

- A pack has one file for each table, with row groups of 131,072 rows. A reader keeps the compressed file and one decoded
  row group, which it finds by the statistics of `_snapshot_id`.
- Small files are fetched on 16 threads but decoded on one, so packing hides the store's latency without taking every
  core from queries.
- The snapshots of the last second are not packed. Merge may still be reading them, and would fetch a whole pack for one.
- A pack takes its base snapshot after its rows are encoded, and the orphan boundary does not pass that base until the
  pack ends. Otherwise a pack slower than the boundary's age would be refused every time.

## Group commit

Starting a group whenever one of several slots is free would give nearly every request its own file on a fast store.
With one group at a time, a large request or a slow write would block all others. So a second group starts only if the
newest one in flight is oversized or 10 ms old, or if a full group is waiting; at most 8 are in flight. No request waits
on an idle node. The alternatives were not measured.

## Cleanup

A queue of replaced files would have to survive leader changes, and orphans would still need a listing. One rule covers
both: a file below a state's orphan boundary that the state does not reference is garbage. [Merging packs](pack-merging.md)
explains how the grace period is kept.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Event files

Files are Parquet. A row group has at most 65,536 rows, and one data page for each column. Integers are
`DELTA_BINARY_PACKED`, strings are `PLAIN` or use a dictionary, and a column chunk of 4 KiB or more is compressed with zstd.
Integer columns have minimum and maximum statistics.

The table's columns come first, under their own names. A file has the first `column_count` of them, according to its
reference; a column that was added later is NULL in it. Key and version columns are
required. All others are optional, even if declared `NOT NULL`, because a delete has no values for them.

| SQL type | Parquet type |
| --- | --- |
| `BOOLEAN`, `INTEGER`, `BIGINT` | `BOOLEAN`, `INT32`, `INT64` |
| `SMALLINT` | `INT32`, `INT(16, signed)` |
| `DECIMAL(p,s)` | `INT64`, `DECIMAL(p,s)` |
| `DATE` | `INT32`, `DATE` |
| `TIMESTAMPTZ` | `INT64`, `TIMESTAMP(UTC, microseconds)` |
| `VARCHAR` | `BYTE_ARRAY`, `STRING` |

| added column | type | in | meaning |
| --- | --- | --- | --- |
| `_deleted` | `BOOLEAN` | both | The event is a delete. |
| `_request` | `INT32` | small | The index of the row's request in its group. Skip the rows whose index is among the file's `rejected_request_indexes` in the state. |
| `_snapshot_id` | `INT64` | packed | The snapshot that committed the row. |
| `_ordinal` | `INT64` | packed | The row's index among the table's rows in its segment. |

A table's event order is snapshot order, then the order of the files in the entry, then row order.

### Packs

Packs are contiguous from snapshot 1. They hold every accepted row in event order, superseded ones included, so every
snapshot stays recomputable. Twelve consecutive packs of a level become one of the next.

| level | files | index |
| --- | --- | --- |
| 0 | At most one for each table, written from small files. | One segment: its snapshots, their commit times, and the size and CRC-32C of each file. |
| 1, 2 | At most one for each table and `column_count`: the files of level 0, copied whole, and a footer that lists all their row groups. | The segments, with the offset of each copy. A node reads one segment at a time. |
| 3 and above | None; those of level 2 stay. | The merged packs, as `children`. |

A pack is read back before it is committed. At level 0 its rows are decoded and compared with those of the small files; above,
each copy must pass its checksum, and the footer must address the copies' row groups.

To find a table's files, follow `children` down from the packs of the state. An event is written four times: in a small
file and at levels 0 to 2.

At 50 commits/s and 1.5 billion events a day there are about 4,300 packs of level 0 a day. They become 30 of level 2, so
`data/` grows by 30 files a day for each table and 33 indexes. A manifest lists at most 11 packs of each level once merging has
caught up, and 540 days need 6 levels. The rest of a manifest depends on the load, not on the age of the lake:

| part | covers |
| --- | --- |
| Snapshots | The retention period, and those not yet packed |
| Replaced files | The grace period, with one record for each directory of a pack's small files, and for each file of a merged pack; longer under a pin |
| Proposal ids | 2 to 4 minutes |
| Idempotency keys | 16 minutes, at 43 bytes each and at most 4,000,000 |
| Pins, tags | At most 10,000 of each |
| Schema history | At most 1,000 changes, and for each view that one created, a snapshot id for every 20,000 events that the lake had |

### Maintenance

One node runs these jobs every 10 s, and checks for a pack or a merge every second: the first healthy `merge` node, by id, that is not the leader, or else the leader.
They are safe if two nodes run them at once.
A shorter interval ([a test setting](../docs/testing.md)) lowers the thresholds for packs, merges and manifests.

| job | runs when | effect |
| --- | --- | --- |
| Manifest | The log has grown by 50 entries. | Keeps 3 manifests. Raises the boundary to the oldest, then deletes the entries up to it. |
| Pack | Unpacked snapshots reach 1,000,000 rows, 32 MiB, 2,000 files or 5,000 snapshots, or an event is 5 minutes old. | Writes a pack of up to twice that size, plus one snapshot. |
| Merge | A level has 12 packs. | Replaces them with one pack. After a failure it waits 30 times as long as the attempt took. |
| Orphan boundary | There are new or replaced files, or 50 new entries. | Raises it to the entry that raised it last, once that is 2 minutes old, or as old as a shorter grace period. |
| Data cleanup | The state's files changed; at most 4 times in a grace period. | See below. |
| [Iceberg](../docs/lake-format.md#iceberg) | The packed tags changed, or the packs did and a quarter of the grace period has passed. | Writes a new version of each table's metadata, and keeps 8. |
| Derived objects | Always. | Deletes the checkpoints, rollup segments and change log segments that no restore, pin or tag needs. |

Every 10 minutes that node also deletes the files in `tmp/` that are over an hour old.

`<base>` in a data file's name is the newest snapshot that its writer knew, and the base of the proposal that
references it. So a file whose base is below a state's orphan boundary, and which that state does not reference, can
never be referenced again. That one rule covers replaced files, the files of failed requests and failed packs.

Cleanup spares the ranges of names in the state's `replaced_files`. A record leaves the state when the orphan boundary rises,
if `--replaced-file-grace` has passed in log time and no pin from before the replacement holds one of its snapshots. So restarts do
not delay a deletion, and time during which no node runs does not count. An external reader that may take longer than the
grace period creates a pin first and then loads the state.
