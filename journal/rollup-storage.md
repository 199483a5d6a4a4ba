# Rollups in immutable segments

## Problem

Release 1 stored a shard as one compressed array, rewritten every 30 s and for each pin, and loaded it whole. Two failures were reproduced with its binary:

- A view by `seller_id, order_id` over 2.9M orders exhausted a heap of 1 GiB, and again at the restart.
- At 24M groups, 150 idle psycopg connections grew `checkpoints/` from 285 MB to 3,144 MB in 125 s.

A third, running out of memory while reading a tag, did not occur with 468 MB of rollups in 1,060 MiB; it had been seen with 790 MB in 1,800 MiB.

All local timings below are from a busy machine. Counts are exact.

## Options for the lake

At 24M groups and 87,000 events/s, of which 4% amend any of 400 days:

| design | bytes in 30 s | store requests in 30 s | a tag | 150 pins within seconds |
| --- | --- | --- | --- | --- |
| Whole shards (release 1) | About 95 MB, from the size of three copies | 64 | The same again | 2.9 GB and growing after 125 s |
| Rewriting changed pages (arithmetic) | All 458 MB: 105,000 amendments hit each of 832 pages | Over 832 | Up to 458 MB | One copy for each pin |
| **Segments of summed changes, with history** | 37 to 60 MB, merges included | 500 to 670 | 4.2 MB | No growth: 1,009 MB before, 921 MB after |

Page rewrites were not built, because the arithmetic rules them out. Segments hold signed sums rather than images, so an apply never reads a file, and any node's chain
adds up to the same shard. History in the newest segment lets a checkpoint be at the newest snapshot and still serve every retained one.

The costs: segments are not compressed, so one copy takes nearly five times the lake bytes. The standard history (2.4M groups) has 67 MB of segments and writes 15 to
29 MB for each 1,000,000 events, which is more than its whole compressed shards were. There are about nine times the requests.

## Options for serving

Both are built, and a table uses the first that fits. Two runs of `bin/bench-rollup production`:

| | copied to the heap | mapped base and overlay |
| --- | --- | --- |
| Heap | 446 MB | 16 KB, and 56 MB after 1,000,000 events |
| CPU to open, warm JVM | 1.8 to 2.2 s | 12 to 14 ms |
| Seller series; seller total | 6.7 to 7.4 us; 3.0 to 3.1 us | 19 to 38 us; 27 to 33 us |

Mapping alone would have raised a tile's CPU by half or more, so the heap engine stays, with its read path unchanged but for type checks. A starting node maps first and copies later.

One node with 24M groups was killed after 83, 93 and 103 s of 87,000 events/s. Both builds ran at once on six shared cores:

| | current answer after | CPU until then |
| --- | --- | --- |
| Release 1 | 9.6, 12.7, 20.5 s | 23, 36, 27 s |
| Segments, copied before serving (one run) | 20.8 s | 40 s |
| Segments, mapped first, with other changes to the start-up | 5.2, 5.6, 8.9 s | 15, 16, 17 s |

The poisoned lake opened with 1 GiB, finished its backfill with 304 MB of rollups and no failed tile, and `verify` was clean. Scans of that whole view passed
their 10 s limit in that run, at a load average above 250; they were not repeated on a quiet machine.

## Wrong guesses

- **Copying to the heap takes 2 s, so a restart can wait for it.** In a cold JVM on eight threads it took 25 s of CPU, 70% of it in one loop with two calls for each value, probably in contended
  profile counters. The loops were flattened, but mapping first arrived in the same build, so their gain alone is not measured.
- **A checksum for each 64 KiB, checked once, is enough.** A mapped page can change afterwards, which the simulation does on purpose. Each cache line now has its own
  checksum and every read checks it, for an eighth of the space. Reads therefore never fetch: they fail, and a loader repeats them.
- **Summing two running totals of each block ranks fast enough.** It took 10 ms at a tag and 24 ms within a history. Cached coarse columns give 1.8 and 3.0 ms, and took `equal` at a
  pin from 14 to 30 ms to 2.8 ms. Built at the first request they gained nothing, because rarely read pages filled the cache; they are built at the eighth.
- **Replicas can each write a checkpoint to evict.** During a bulk load the lake held about four times the live segments. Replicas now evict to a listed checkpoint, and merges are staggered
  by shard. The gain was not measured.
- The simulation found that cleanup trusted a checkpoint that was not yet durable, and that a repair lost its snapshot again at a later spill.

## 456M groups

[The figures](../docs/scale.md#dense-history) meet the goals for memory and ingest, and miss that for tiles by far. Rankings took 59% of the samples of a serving node's main threads at
about 3,000 queries/s for the node, 77% of that in summing blocks, and no columns were built. An eightfold cache changed nothing. The cause is the limit of 65,536 series for a table's columns: a shard's first
segment had 37,323 series, and the indexes of its later ones count again, for over 100,000. Raising the limit would need about 460 MB for each page of 32 days.

The next step is to store each page's largest series by currency in the segment, as the heap's pages do, and to number columns by currency. More machines were not added: each downloads
9.6 GB, and one took 7.5 GB in 150 s. Release 1 was not run at this size, and neither was the heap copy, which does not fit.

## Two ways to lose a tag's checkpoint

Four of 16,000 new simulation seeds deleted a checkpoint that a pin or tag needed. No answer was wrong. The first guess was one cause for all four.

1. A disk corrupted a segment between its write and its upload. The file is now checked after the upload. That fixed three seeds.
2. A paused writer, or a write that timed out and arrived later, published a manifest after its segments had been collected. In seed 583 it
   replaced an intact checkpoint of the same snapshot. Manifests are now created with put-if-absent.

A late manifest could still appear where no other existed. A collector checks that each manifest's segments exist, but a paused collector
may delete them afterwards, when the first has already deleted the intact checkpoint that the late one seemed to replace.

| option | outcome |
| --- | --- |
| A base snapshot in each manifest, and a boundary in the log | Not built. Manifests are not committed through the log, so a reader cannot tell a late one from an old one unless the log also lists every kept checkpoint of every shard. Checkpoints of old tags are written below any boundary. |
| The log orders the collections and lists the segments that await deletion | Chosen. `expire_segments` is a compare-and-set, so every collector knows all deletions that can still happen. It costs one log entry for each collection that finds garbage. |

The late object can still land, as no store can refuse it. Nothing is deleted on its account, and the first reader or collection removes it.

## A checkpoint round that ran ahead of the shards

`LargeViewTest` once waited 180 s for checkpoints of its last commit. The checkpointer read the row count from the log, wrote the shards at the
snapshot that they had applied, and recorded the log's count. Shards that the remaining commits did not change then looked current until the next
event. It now records the count of the snapshot that it wrote. No answer depended on this, only the length of a replay.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Checkpoints, pins and tags

One replica of each shard writes a checkpoint at the newest snapshot every 30 s, or after 1,000,000 events. It appends one segment, and merges an older
one with its successors once they have about half its size. A restart loads the newest checkpoint and replays only the changes after it.

A pin or tag keeps the first checkpoint at or after its snapshot, so it costs only the segments that later merges replace. If at most four share a
checkpoint, each gets one without history, unless that would rewrite over 8 times the bytes it frees. Pins also stay in memory while there is room.

A query at any other old snapshot fetches the pages of its shards and time range, on threads that do nothing else, and takes no heap beyond its
rows. Fetched pages stay on the disk for 5 minutes after their last read. Every read checks the bytes that it uses; a corrupt or missing local page is fetched again.

### Limits

| resource | limit | at the limit |
| --- | --- | --- |
| Heap | A third of it, including the versions of the retention window | The largest shards give up those versions, and then their largest tables, which are read from segments from then on. Applies wait if that falls behind. |
| Page cache | What the machine has beside the heap | Reads wait for the local disk, also on event loops. |
| Local disk | The *reserve* must be free: the rollups' heap plus half of their segments | `SnaprollRollupDiskFull` fires. If no replica of some shard has its reserve, events get 503 with the remedy, and a view that is being built fails. Reads continue. |

Give a node at least 512 MiB of heap: with 60,000 sellers, nodes of 256 MiB fell behind, and with less a node refuses to start. A restore copies a
shard's tables to the heap only up to its equal part of 23% of the heap, by an estimate that errs high; the others stay mapped.

A dense group of four measures takes 19 bytes in a segment. Allow three times `snaproll_rollup_segment_bytes` of disk, because [two chains](local-segment-bound.md) of a shard
can be in use. A dropped view's space is freed after the next checkpoint.

### Measurements

`bin/bench-rollup production`: 24M groups, one thread's CPU time, one run on a busy AMD EPYC guest. [Scale](../docs/scale.md#dense-history) has 456M groups.

| read | heap | pin in memory | base and overlay | tag |
| --- | --- | --- | --- | --- |
| Seller series, 30 days | 7 us | 20 us | 38 us | 15 us |
| Seller total, 1 to 365 days | 3 us | 32 us | 33 us | 24 us |
| Marketplace series | 19 us | 31 us | 21 us | 1.2 ms |
| Top 10, 1 to 30 days: mean of the first 500 | 0.07 ms | 1.0 ms | 7.0 ms | 4.5 ms |
| The same afterwards | 0.08 ms | 0.8 ms | 3.8 ms | 1.8 ms |
| The same for the shapes `standard` and `equal` | 0.05, 0.5 ms | 2.9, 2.8 ms | 3.5, 6.0 ms | 3.2, 3.8 ms |

| operation on 64 shards | CPU | store requests | bytes |
| --- | --- | --- | --- |
| Checkpoint after 1,000,000 events | 0.8 to 1.2 s | 192 to 256 | 14 to 23 MB, beside 458 MB of segments |
| Checkpoint for a tag | 0.24 s | 256 | 4.2 MB |
| Mapping the segments; copying them to the heap | 14 ms; 1.8 s | 64 | |
| First seller series at a tag, with an empty disk | 63 ms | 9 | 1.3 MB |
| First top 10 at a tag, with an empty disk | 0.73 s | 596 | 88 MB |

### Rollup segments

A segment is a body and a footer. The footer is JSON in the envelope, and locates each table (id: twice the view id, plus 1 for totals). The body
is lines of 64 bytes: seven little-endian words and their checksum, which the Javadoc of `Lines` defines. Offsets count the words alone.

| part of a table | content |
| --- | --- |
| Pages | For each 32 time buckets, the blocks and then their directory: series index, slot mask, unit tag, offset and width. Large pages end with the summaries that the Javadoc of `PageSummary` defines. A block has a row of 32-bit or 64-bit running totals for each occupied slot, and then its history. |
| Keys | The series in ascending order: 4 bytes of the shard column's hash, its value, and the other values. Their offsets and hash buckets follow. |
| Page entries | Start time, offsets, counts, and an upper bound for each accumulator. Multiples of 2^56 are in pages of their own. |
