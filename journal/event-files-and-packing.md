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
