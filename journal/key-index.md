# Key index

## The problem

A merged event cost 5.5 to 6.5 µs of CPU in a node, and RocksDB with the heap filter in front of it was about half of
that; [the earlier entry](merge-and-change-log.md) has those attempts. A restart replayed up to 35 s of events and then
rebuilt the filter by a scan. An old disk replayed for up to 81 s, because the choice to restore counted snapshots.

All figures are from four cores of a busy 32-vCPU AMD EPYC guest, so they differ by up to 30% between runs. A dependent
cache miss costs about 300 ns there, and an overlapped one about 10 ns.

## Roofline

For one event of the standard workload, with about 8 runs and 14% of events finding an earlier row:

| step | bound | ns |
| --- | --- | --- |
| Decode Parquet | 27 bytes of zstd, 10 values | 150 |
| Encode and hash the key, encode the row, evaluate the view, encode the change | About 600 instructions | 150 |
| Probe the overlay and 8 filters | 9 overlapped misses | 100 |
| Read an earlier row | 14% of a 2.5 µs `pread` | 350 |
| Write the row 3 to 4 times, upload it once or twice, compress the change | 300 bytes through the page cache | 400 |
| Total | | 1,150 |

RocksDB cannot approach this: a skip list insertion and a `get` are chains of dependent misses, behind a JNI call each. The
index needs neither key order nor range scans, deletes nothing, and has the commit log as its write-ahead log.

## Design

[docs/key-index.md](../docs/key-index.md) describes the result. The reasons:

- **Hash order.** A key's block follows from its hash, so there is no block index, and the filter and the block's offset
  share 32 bytes. A writer fills the filters sequentially. The overlay's table is already almost in this order.
- **Runs named by snapshot range.** Any chain of runs is a valid index. That removes the manifest, makes every flush a
  recovery point, and lets one replica continue the other's runs, on its disk and in the lake.
- **A check in each slot.** A flipped filter bit would count an order twice. Verifying the directory at start would take
  time in proportion to the keys, and would miss damage to a page that is read again later.
- **Mapped directories, `pread` for blocks.** A page fault on a cold block would read ahead and delay safepoints. Mapped
  blocks were not measured. [A later entry](key-index-beyond-memory.md) removed the mapping, and changed the slots and the rows.
- **Rows, not their changes, as values.** Stored changes would be as small and faster to retract, but tie the index to the
  set of views. Not built.
- **No separate value log.** Compaction would move 12 bytes instead of 52, but superseded rows would need a second
  collector. Not built.

## RocksDB against runs

`MergeBenchmark`, one core for each variant, side by side, on tmpfs; µs of process CPU for an event, without Parquet and the
change log. The last commit with RocksDB is the parent of "Replace RocksDB with a key index of hash-ordered runs". Bytes for
a key include superseded rows.

| keys | events | RocksDB, µs | runs, µs | RocksDB, bytes | runs, bytes |
| --- | --- | --- | --- | --- | --- |
| Random UUID, three runs | 10M | 4.6; 5.4; 5.4 | 1.9; 1.7; 1.8 | 47 | 56 |
| Time-ordered UUID | 10M | 4.3 | 1.7 | 38 | 56 |
| 200 bytes | 10M | 10.2 | 2.6 | 250 | 256 |
| Random UUID | 55M | 8.9 | 1.8 | | |
| Random UUID | 100M | stopped at 55M | 1.8 | | 57 |

The cost is disk space: blocks are not compressed, and hash order shares no key prefixes. An earlier pair of runs on
disk, before the prefetching below, gave 3.2 against 2.1 µs.

| variant, 30M events, one run each | µs | MiB | files |
| --- | --- | --- | --- |
| Fan-in 5 to 8, 12 keys in a block (chosen) | 1.69 | 1,391 | 57 |
| Fan-in 2, close to leveled compaction | 1.89 | 1,343 | 24 |
| Fan-in 16 | 2.07 | 1,448 | 188 |
| 24 keys in a block: 8 filter bits for a key | 1.93 | 1,350 | 57 |
| 6 keys in a block: 32 filter bits for a key | 1.74 | 1,474 | 55 |

The optimum is flat. Each variant is one constant in `Compaction` or `RunLayout`.

## In a node

One node with 12 buckets, 87,000 events/s in 50 commits/s; CPU of all merge threads over 15 s, from `/proc`.

| change | gain by itself |
| --- | --- |
| All changes below, and the faster Parquet reader; two alternating pairs | 6.5 and 5.5 µs before, 2.9 and 3.0 µs after. No memtable flush fell into the windows before. |
| Loading all filter slots of a batch, and the overlay's entries, before using them | 1.9 to 1.4 µs in `MergeBenchmark`, side by side. The full probe was too long for its misses to overlap. |
| Merging a step under 4,096 rows, and sending its reply, on the coordinator | 161 to 141 ms/s for these threads, and 583 to 209 wake-ups/s; one pair. |
| Prefetching a small step's rows | Row encoding fell from 229 to 157 samples; 141 to 136 ms/s is within the noise. |
| Prefetching the rows of parallel steps | 361,000 and 349,000 to 395,000 and 412,000 events/s end to end, in requests of 10,000. |
| A branch-free varint writer | None, in the benchmark or the node. The profile blamed `writeUnsigned` for the loads before it. |
| zstd level -1 for the change log | 84 to 69 samples of 2,100; not kept. |

The 3.0 µs are 1.6 for lookup and merge, 0.7 for reading Parquet and partitioning, 0.4 for the change log and the flush, and
0.3 for compaction and upload. At saturation the first two fall from 2.3 to about 1.7 µs. The target of 2 µs is missed. What is left
above the roofline is mostly cold caches: a commit arrives every 20 ms, and its rows are decoded on another core. Encoding
rows and changes on the reading thread should save about 0.3 µs, and passing a node's own batches on without Parquet up to 0.6.

## Recovery and the tail

One node with 12 buckets and about 6M keys is killed at 87,000 events/s. Times run from the opening of its port. The
generator shares its four cores, and retries its backlog while the JVM is cold.

| restart | indexes open, s | merge caught up, s |
| --- | --- | --- |
| No client; one run | under 0.1 | 2.6 |
| Retrying clients, replay at low priority; one run | 0.9 | 14.1 |
| Retrying clients, replay at normal priority and one shared read; two runs | 0.3 to 0.8 | 8.5 to 9.0 |
| The same, with a disk that is 40 s of events behind; one run | 1.7 to 3.0 | 10.6 |

Neither step depends on the key count by design; this was not timed with more keys. Without clients, half of the CPU time of a
start is the JIT compiler's.

- **Live buckets waited for a rebuild.** A live pipeline joined a replay that had reached its position while that replay's
  last step was still running at low priority. Now it joins only an older live pipeline.
  `liveBucketsNeverWaitForBackgroundThreads` fails with the old rule.
- **Failover uploaded the whole index**, because the new uploader's files differed from the lake's. It now appends its later
  runs. This has a test and no timing.
- **A 200,000-row commit** takes 80 ms to read and 145 to 198 ms to merge, and is visible after 0.71 to 0.83 s (three commits).
- **With 15 to 70 ms of store latency**, send to visible is 432 ms at p99 (one run; 1,005 ms before). The files of a snapshot
  are now fetched in parallel, so merge adds one sequential lake operation instead of one for each file.
- **A wrong suspicion.** Send to visible was 380 ms at p99 in one run, and the new flushes were suspected. The time was before the
  acknowledgement, and a repeat of the same build gave 52 ms: other processes shared the disk. With the index on tmpfs it was 44 ms.

## Not measured or not done

- A process that resumes after a long pause replays all that it missed; only an index that opens considers a download.
- A workload that keeps overwriting the same keys can hold up to 8 copies of them before a compaction.
