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

[A section below](#structure) describes the result. The reasons:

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

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Structure

| part | where | content |
| --- | --- | --- |
| Overlay | Heap, at most 8 MiB a bucket plus one commit | The rows of the last 5 s. Their changes go to the change log before they go to a run. |
| Run | A file named `<base>-<last>.run` | Every key that changed after snapshot `<base>`, with its value at `<last>`, in the order of the keys' hashes. |
| Directory | The start of a run, and a cache outside the heap | For every 32 or 40 keys, 64 bytes: a Bloom filter, the offset of their block and a check. |
| Block | The rest of a run, read on demand through the page cache | Those keys with their rows, and a CRC-32C. |

The Javadoc of `RunLayout` specifies the file, and that of `RowCodec` a row. A lookup tests one filter in each run, newest first,
and reads one block where it matches. So a new key usually needs no read, and an amendment one. The disk reads of up to 1,024 keys
of a bucket overlap, on Linux.

The cache of directories takes up to 3/4 of the machine's or container's memory, after the heap and 768 MiB. If they do not all
fit, the largest are read from their files. The heap holds nothing in proportion to the keys.

A run is merged with all newer runs once they are 4 to 7 times its size, up to 256 GiB. The factor, and the times of flushes and
checkpoints, differ between buckets, so that their work does not coincide. Merges of over 256 MiB have a thread of their own.

### Checkpoints

Every 30 s the first live owner of a bucket adds its new runs to the previous checkpoint in the lake, after checking each
block. It replaces older runs with its compacted ones when the checkpoint would otherwise have over twice the files, or 1.5
times the bytes, of its own index.

### Recovery

Any chain of runs from snapshot 0 is a valid index, whichever replica wrote them.

| disk at start | what the node does |
| --- | --- |
| Current | Opens the runs and replays at most 5 s of events. |
| Old, or with a missing or truncated run | Restores the checkpoint's runs that end after its own snapshot. It replays instead if they exceed 100 bytes for each event that they would skip. |
| Empty, or of another lake or history | Restores the whole checkpoint. |
| A read fails, or a slot or block fails its check, at any time | Deletes the bucket's index and restores the checkpoint. |

A restore is lazy. Of a run over 256 KiB it downloads only the directory and the footer, and then the bucket merges. A lookup reads a
missing block from the lake and checks it; up to 128 such reads of a node overlap. The blocks follow in the background, newest run first,
in steps of 32 MiB that survive a crash. `snaproll_key_index_missing_bytes` shows the rest.

With 60M events of the marketplace, 5.05% of the index is downloaded before the first merge. An event then costs 0.13 requests to the lake,
falling to none in proportion to the download ([method](lazy-restore.md)).

- Lazy buckets merge on their own threads, so they delay no other bucket. If both replicas of a bucket are lazy, visibility waits for those reads.
- While another replica is current, a serving node restores its shards first. It then postpones the replay until a download of up to 4 GiB has ended, as does any running node.
- A drain, and a previous owner's deletion of its replica, wait for the end of the download.
- If a run has expired or is damaged in the lake, the bucket keeps the runs before it and continues from the newest checkpoint.

### Splits

A bucket splits when its entries exceed 320 GiB, so `init --buckets` is only the initial count. Buckets split one at a time and in a
fixed order, up to 256; `snaproll_key_buckets` is the count. Ingest and queries continue, and shards, pins and tags are not involved.

1. `start_split` adds the next bucket id to the two merge nodes with the fewest buckets. The new bucket restores its parent's checkpoint
   and merges its parent's events, but publishes no changes.
2. `finish_split` follows when both replicas have the whole index and the lake has its checkpoint. From the next snapshot on, half of the
   parent's keys belong to the new bucket.
3. Each of the two compacts its index to drop the other's keys. Until then the lake and the disks hold the parent's index twice.

The log keeps each split's snapshot, so a replay of any age assigns every event to the same bucket as the first merge did.
[The journal](bucket-splits.md) has the design and its tests.

### Cost

On one core of an AMD EPYC guest, with the index in the page cache and 12% amendments. CPU includes compaction, and excludes
Parquet and the change log. Timestamps have microseconds. [The journal](key-index.md) has each run.

| keys of the marketplace's orders | events | CPU for an event | disk for a key |
| --- | --- | --- | --- |
| `random` UUIDs | 60M | 1.8 to 2.0 µs | 40 bytes |
| Time-`ordered` UUIDs | 10M | 1.7 µs | 41 bytes |
| `long`: 200 bytes | 10M | 2.5 µs | 242 bytes |

```sh
./mvnw -q -pl server -DskipTests package
java -XX:+UseZGC -Xmx1g --enable-native-access=ALL-UNNAMED \
  -cp 'server/target/classes:server/target/test-classes:server/target/lib/*' \
  io.snaproll.merge.MergeBenchmark "$(mktemp -d)" 60 random
```
