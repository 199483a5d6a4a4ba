# Merge and change log

The index was RocksDB when this was written. [Key index](key-index.md) records its replacement.

## The problem

Each event needs its key's current row, to retract it. The index that holds those rows is too large for memory, may be lost or
damaged at any time, and must never be ahead of the durable changes: a replay would find the new row and skip the retraction.
Changes must still reach the shards within milliseconds, long before they are durable.

## Design

These choices were made by reasoning; only the later sections are measurements.

- **Heap overlay, then segment, then index.** New rows wait in a heap map. Every 5 s, or at 8 MiB for a bucket, the map is sealed,
  its changes go to the lake, and only then its rows go to RocksDB, in one batch with the snapshot id. The alternative, writing
  RocksDB at once and holding back its memtable flush, depends on RocksDB never flushing by itself, which a shared write buffer
  budget makes it do. The overlay also allows a sorted batch.
- **Pipelines, not one task for each bucket.** Buckets at one position share a read and publish together, which gives one reply for
  each node pair and snapshot. A replaying bucket gets a pipeline and threads of its own, and joins the live one when it is level.
- **Long poll, not push.** The subscriber names its positions in every request, so a merge node keeps no state that could be wrong
  after a lost message or a restart. Asking both replicas doubles the change traffic and removes failover from the latency.
- **Empty snapshots write nothing** until 4,096 have accumulated; the tail answers for them. Otherwise each tag, pin or expiry in an
  idle lake would cost two files for each bucket.
- **A checkpoint announces its manifest first.** Expiry reads the announcement, so it spares the old files that a running upload
  reuses. Each new table file is verified before upload; otherwise one damaged block would be in both retained checkpoints.
- **No full scan when a local index opens.** It would take as long as reading the index. Every block is checked when it is read.

## What failed

`multiGetAsList` in rocksdbjni 11.8.1 returns null for a key whose block fails its checksum, exactly as for an absent key
(facebook/rocksdb issue 12741). The first version used it, so one flipped bit made existing orders look new and they were counted
twice, with no error. A test that flips a bit in a table file found it. The index now calls `get` for each key, which throws.
The wrong guess was that the batch call is much faster: with the index in the page cache, the difference is within the noise.

## Speed

`MergeBenchmark`: marketplace orders with random UUID keys, 12% amendments of any earlier order, 12 buckets, 2,000 rows in a
snapshot. It counts process CPU time, with compaction and garbage collection, and without Parquet decoding and segment writes.
JDK 25, parallel collector, a shared 32-core AMD EPYC with a load average of 45 to 170; the four variants ran at the same time.

| variant | events per CPU-second, first 5 million events, three runs |
| --- | --- |
| as committed | 159,000; 196,000; 183,000 |
| `multiGetAsList` | 163,000; 192,000; 183,000 |
| batch not sorted | 149,000; 158,000; 153,000 |
| no memtable Bloom filter | 110,000; 112,000; 122,000 |

The second 5 million events ran at 145,000 (one run): lookup and merge grew from 2.3 to 4.2 µs for an event as rows moved into table
files, while the write stayed near 2.1 µs. Not measured: an index larger than the page cache, where `multiGetByteBuffers`, which
does report errors, could overlap reads.

## Overlay and filter

A profile of the benchmark gave 29% of its samples to RocksDB's `get`, 20% to iterating and sorting the overlay, and 20% to writing
the batch. Nearly all of it was cache misses. The numbers below are thousands of events per CPU-second for the first and the second
5 million events, with ZGC as in a node, on four cores of a host with a load average of 100 to 300. The variants of a run started
together. Runs 1 to 3 shared the cores with a build. One variant differs by up to 60% between runs, so only large effects show.

| variant | run 1 | run 2 | run 3 | run 4 | run 5 |
| --- | --- | --- | --- | --- | --- |
| `HashMap` overlay | 128 / 106 | 198 / 171 | 120 / 108 | 140 / 103 | 161 / 131 |
| overlay in one array (ac68b09) | 182 / 162 | 218 / 153 | 176 / 118 | 185 / 157 | 190 / 157 |
| and a filter before RocksDB (9717f83) | 192 / 281 | 184 / 199 | 181 / 174 | 278 / 301 | 203 / 221 |

- **One array.** Records are appended to a byte array behind an open-addressing table of longs. The sort is a primitive sort of four
  key bytes and an offset; only ties compare keys. Medians: 140 / 108 before, 185 / 157 after.
- **One filter.** 88% of keys are new, and RocksDB probes the memtable's filter and a partitioned filter of each sorted run to say
  so. A Bloom filter on the heap says it with one cache miss. Medians: 185 / 157 before, 192 / 221 after. The first 5 million events
  gain little: they are mostly in the memtable, and they pay for the scans that grow the filter.
- **The filter is not stored.** A stored filter would have to match the database after every crash and restore, and a missing bit
  counts an order twice. It is rebuilt by a scan of 200,000 keys after each write, and lookups go to RocksDB until that is complete:
  by calculation, 3.5 minutes after a restart with 100 million keys in 12 buckets. The scan checks the iterator's status, because a
  damaged block otherwise looks like the end of the keys.
- **Its cost** is up to 128 MiB of heap on a node, and less than twice that while filters grow. Past about 130 million keys the
  false positives rise above 3%, and the gain fades.

These were tried and dropped:

| variant | result | reference |
| --- | --- | --- |
| each sealed overlay ingested as a table file, universal compaction, no filter; one run | 126 / 81 | 178 / 137 |
| the same without compression, with `HyperClockCache`; one run | 125 / 95 | 178 / 137 |
| the write batch serialized in Java and passed in one call | 250–258 / 218–300 | 220–254 / 214–251 |
| universal compaction | 203–263 / 226–258 | the same |
| compression only in the last level; 516 MB on disk instead of 391 | 175–265 / 227–285 | the same |
| a first filter of 1/16 of the limit instead of 64 KiB; two runs | 247–253 / 269–300 | 203–278 / 221–301 |

Ingestion was expected to win, because it skips the skip list. It did cut the write from about 1.6 to 1.2 µs, but every flush adds a
sorted run, and the lookup took about twice as long. It was not measured again behind the filter. The other four are within the
noise, and 10 million keys are too few to show a compaction style's write amplification.

One longer run of each, side by side, in µs of CPU for an event:

| variant | first 25 million events | first 40 million events |
| --- | --- | --- |
| `HashMap` overlay, no filter | 10.5 | not run |
| as committed | 6.5 | 7.0 |
| with universal compaction | 6.4 | 6.8 |

Leveled compaction stays: the difference is within the noise, and a full universal compaction rewrites, and so uploads, a whole index.

## Tests

`MergeFaultTest` runs one to three merge nodes on a virtual clock with lost and reordered messages, store failures, restarts, lost
and damaged disks, deleted and damaged segments and checkpoints, and packing. Each subscriber must equal a full recompute at every
snapshot. Seeds 0 to 95 pass (`-Dsnaproll.merge.seeds=96`). Three deliberate bugs show what the default six seeds detect:

| bug | seeds that fail |
| --- | --- |
| a lookup ignores the sealed overlay | 5 of 6 |
| a row beats a tombstone of the same version | 6 of 6 |
| a subscription accepts a range that does not continue its buffer | 6 of 6 |
