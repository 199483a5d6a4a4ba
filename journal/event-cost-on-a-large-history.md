# What an event costs on a large history

**Problem.** With 80M events of history, three nodes spend 54 µs on an event at 87,000 events/s, and the buckets 20 of them. The aim was to halve that, and to keep it flat toward 1.5 billion events.

**Result. The halving is missed.** The buckets take 17 to 20% less in a replay of 80M events, and 24 to 26% less in one of 400M on one day. That is about 4 of the 54 µs. Their output and the stored bytes are those of release 4.

## Where the time goes

One run of `bench --workload normalized --history-events 80000000 --events-only hold --profile`, before any change, on cores that other work shared. Events were visible in 205 ms, and in 541 ms at p99.

| threads | µs an event | done |
| --- | --- | --- |
| Key and operator buckets | 19.7 | Twice |
| Applying changes to shards | 9.8 | Three times |
| Flushes and compactions | 3.8 | Twice |
| Packing | 3.4 | Once. All but 0.5 is the history's backlog, which ends about two minutes after its load |
| HTTP, parsing and small files | 3.3 | Once |
| Shard checkpoints | 3.3 | |
| Collector | 3.2 | |
| Exchange: sockets and the coordinator | 3.1 | |
| Compilers and others | 4.7 | |

On this guest a cache miss that depends on the previous one took 350 to 480 ns, and one that overlaps with others 15 to 21 ns. So I looked for chains of references first.

## Method

A replay sent the benchmark's own events through the mergers of all three stages and real run files, on one thread, with ZGC. It had 2 of the 12 buckets of each stage, and a sixth of the history, the sellers, the products and each snapshot, so a bucket had its full size.
The variants ran in one JVM, in class loaders of their own, and took turns after each snapshot. Their ratios then repeat within about 2%, even at a load average of 100. All variants had equal checksums of their chunks.

At 80M an event makes 6.4 lookups, which probe 28 filters and read 1.2 blocks. It flushes 196 bytes, and compactions write as many.

## What each change gained

Nanoseconds of processor time for an event and one replica, without flushes and compactions, which did not change (1.6 to 1.8 µs at 80M, and 2.3 at 400M).

| change | gain by itself |
| --- | --- |
| No cache of decoded pages between slices. A slice descends all trees one level at a time, through the cache of values, and its edits reuse those searches. Values of up to 4 KiB are batched and cached | 9,311 to 7,900 |
| Mapped blocks: the first and the last byte of 16 blocks are loaded first. A system call samples the page cache only after a slow load, not for each sixteenth read | 8,009 to 7,698 |
| 8% fewer bytes allocated | 0 to 2% in four runs |
| A page that a slice searches often gets an index of its rows | 1 to 2% in three runs at 400M |
| A node without the `serve` role caches pages in a quarter of its heap | With a cache 8 times as large: 8,218 to 7,614. With a page cache of about a third of the state: 20,196 to 16,582, and 0.32 to 0.24 disk reads. One run each, the latter in two processes |

| replay | release 4 | now | bytes allocated |
| --- | --- | --- | --- |
| 80M over 400 days, without the index of rows | 9,845; 9,877; 10,488 | 7,889; 8,006; 8,702 | 5,790 to 5,240 |
| 400M on one day, in one bucket of each stage; the first run without that index | 11,295; 12,172 | 8,622; 9,060 | 8,910 to 5,510 |

The second history gives one exchange rate's key the orders of a whole day, so its trees are the deepest. While it was loaded, the cost rose from 7.0 µs at 125M events to 7.4 to 7.8 from 250M on, and that of compactions from 0.9 to 1.1 to 2.0.
At full size, two searches for the highest tile rate showed 1.8 cores in the buckets before these changes, and 1.5 to 1.7 after. Other work differed between them.

## Not kept

| attempt | result |
| --- | --- |
| Loading every cache line of cached values and overlay entries in advance | No gain |
| Blocks of 512 or 1,024 bytes instead of 4,096 | Lookups save 2%, and flushes and compactions lose it |
| Huge pages for the directories of runs | 1.5%, 0 and 2.4% |
| Skipping a key whose other side is empty; a compaction without its filter of dropped arrangements | No gain |
| A cache three times as large on a node with all roles | 7%. Not kept: the rollups need that heap, and a fuller heap is collected more often |
| A second replica that stores the first one's pages, and computes only a sample of the snapshots | Not built. I estimate 4.5 µs. It would copy the effect of a wrong entry in every snapshot outside the sample, so the comparison of replicas would miss most errors |

**Wrong guesses.** I took packing for a cost of every event, until the decoded pages showed 27M events in 40 s. I expected the length of a block to decide the cost of its read, but shorter ones gained almost nothing.
I also expected a longer interval between young collections to help. At full size the allocation rate starts them about every 2 s anyway.

## What stands in the way

- **The profile is flat.** In the buckets of three running nodes no method has over 4.3%. Lookups take 25%, joins and their flows 20%, key buckets 14% beside their lookups, and the trees 14%. Half the time needs half the operations, which means [other arrangements](operator-speed.md#not-built) and new stored bytes.
- **Replication.** Over two thirds of the 54 µs are work that two or three nodes repeat.
- **The collector.** Besides its own threads, its barriers at the entry of compiled methods took 3% of all samples. The buckets allocated a third of a node's bytes, at more than 30 sites.
- **Beyond the page cache, the kernel.** With a third of the state cached, reads took 46% of the buckets' time, at about 17 µs for a miss. A run with misses also makes a system call for each hit. An amendment of an old order and a returning buyer must read from the disk, whatever the cache.
  Submitting direct reads in batches would cost less, and was not built. [beyond-memory.md](beyond-memory.md) has the figures of real machines.
