# The key index beyond memory

## The problem

The index had been measured only inside the page cache, and it grows by 1.3 billion keys a day. The goal is 87,000 events/s with
300M keys and an index ten times its memory. 88% of events are new keys, which must miss in every run.

Figures are from 4 cores of a 32-vCPU AMD EPYC guest whose other cores and disk were busy. `fio` with direct 4 KiB reads gave 8,600 a
second at a queue depth of 1 (115 µs, 42 µs of it CPU), 78,000 at 8 and 129,000 at 32. The host may cache this disk, so a real one can be slower.

## Roofline

If the filters are in memory, an event needs 0.12 reads and the false positives: about 0.14, or 900,000 events/s on this disk. One thread that
waits for each read gets 61,000. Each run whose filter is not in memory adds up to 0.88 reads. So the filters come first, then the queue depth.

## Before and after

`bin/bench-keys curve`, from 304M keys, in events/s: three intervals of 10 s after a warm-up. The versions ran one after the other, not
alternately. Each got its own index size divided by the ratio, so the old one had 38% more memory. The old one is the parent of
"Keep the key index fast beyond the page cache".

| index ÷ memory | before | after | KB read for an event, before | after |
| --- | --- | --- | --- | --- |
| 1 | 628,000; 632,000; 610,000 | 766,000; 889,000; 628,000 | 0.1 | 0.1 |
| 3 | 164,000; 172,000; 167,000 | 479,000; 509,000; 523,000 | 0.5 | 0.6 |
| 10 | 158,000; 109,000; 130,000 | 300,000; 394,000; 426,000 | 0.9 | 0.8 |
| 30 | 4,900; 5,400; 5,200 | 89,000; 60,000; 87,000 | 177 | 3.8 |
| 100 | 1,200; 1,200; 1,100 | 29,000; 32,000; 22,000 | 900 | 10 |

I expected the old version to miss the goal at ratio 10. On four threads it did not; it collapsed soon after. The changes were
built together, so only the ratios separate their gains:

- **Overlapping reads** (ratio 3, where all filters fit either way: 3 times). `preadv2` with `RWF_NOWAIT` serves a cached block in one
  call. On a miss `posix_fadvise` starts the read and the key is suspended, so no thread is added. A step's keys are looked up together,
  because a small request has only a few reads for a bucket. io_uring would batch the submissions, which cost 17 to 30 µs of CPU each here, but
  containers often forbid it. Not built.
- **No mapping** (ratios 30 and 100: 15 and 23 times, with the above). A fault on a directory read megabytes around it, since this device has 8 MiB
  of readahead, and evicted other directories. `MADV_RANDOM` was not tried: a fault still blocks its thread and every safepoint, and
  an I/O error still kills the process. Directories are now copied into a bounded cache, which no compaction or upload can evict. Small ones have
  priority, as in Monkey (Dayan et al., 2017).
- **Smaller filters:** 1.6 to 2 bytes a key instead of 2.7, from 64-byte slots.
- **Smaller entries:** 55 to 40 bytes a key, and 36 in a node whose timestamps are whole seconds. About 12 bytes come from a dictionary of short
  texts and from omitting zeros. The dictionary is an entry of the index and a function of the log, so replicas' runs stay interchangeable and
  compaction copies entries unchanged. Storing only the columns that views use was rejected: the orders' view uses all of them, and a new view needs the others.

At ratio 30 about 60% of the filter bytes fit the cache, and at 100 an event makes 2.4 reads. Merging the largest runs
sooner would reduce that, for more writes. Not built, because [the plan](../docs/operations.md#sizing) keeps the filters in memory.

## The cost in memory

`MergeBenchmark`, side by side, µs of CPU for an event:

| keys | events | before | after |
| --- | --- | --- | --- |
| Random, three pairs | 60M | 1.91; 1.85; 1.88 | 1.86; 1.80; 1.98 |
| Time-ordered | 10M | 1.45 | 1.75 |
| 200 bytes | 10M | 2.64 | 2.46 |

The long runs are equal within their noise. In a profile of 20M events the merging thread took 2% more, and the other threads 3 s
more in all, probably to compile the foreign calls; that would explain the short run. With 32, 40 and 48 keys in the blocks of large runs the cost
was 1.83, 1.80 and 1.85 µs. 48 saves a sixth of the memory, but 1.4% instead of 0.6% of probes then read a block, in each of about ten large
runs, so 40 was kept. tmpfs refuses `RWF_NOWAIT`, which costs about 0.1 µs an event there.

## In a node

[A section below](#beyond-memory) has the run with 374M keys. The first attempt was killed by its cgroup: I had allowed
the JVM 256 MiB beyond its heap, and it takes about 550. The cache's limit now leaves 768. At 87,000 events/s, the p99 of send to visible
was 27 to 50 ms in four intervals of 10 s, and 240 and 563 ms in two. Most of that time was before the acknowledgement, on a shared disk; it was not traced.

Restarted with that disk, the node was ready in 4.6 s. With an empty one it took 18.7, 20.1 and 20.9 s.

## Limits that the capacity plan exposed

These follow from the code and from replaying the compaction rule over sizes (`CompactionTest`); none was run at its real size.

| limit | change |
| --- | --- |
| Two compactions of half an hour would take both threads, and ingest would stop after 32 flushes. | Large ones have their own thread, and a replica that stops cancels them. |
| A compaction could fill the disk, and try again every 5 s. | Its output may take half of the free space. |
| Runs of over a fifth of the 256 GiB limit were never merged. | They are merged into final runs of 192 to 256 GiB. |
| A node that returned after 10 s got arbitrary buckets, and downloaded a whole disk. | It gets its own back, and its substitutes stop downloading. |
| One failed request restarted the download that replaces a damaged bucket. | It continues with the next run. |

The format's widths suffice: 40-bit offsets, 2 billion blocks in a run, and 32-bit ranks whose ties are resolved by key. The default of 12
buckets stays, because each bucket costs lake requests; 540 days need 96 of the 256 allowed. One node with all 96 and 13M events took 87,000
events/s, but send to visible was 717 ms at p99 in its one run of 20 s. A node of the plan has 11 of them; that was not run.

## Not done

- Buckets cannot be split, and one damaged block replaces a whole bucket.
- A bucket has no new checkpoint while it uploads a large run.
- A node needs all of a bucket before it can use it; see [cold keys](cold-keys.md).

[Splits](bucket-splits.md) and [lazy restore](lazy-restore.md) came later.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Beyond memory

Both benchmarks use 4 cores of that guest, random UUIDs, and 12% amendments that are uniformly old. A memory cgroup limits the
process and its page cache; `bin/bench-keys` needs root and cgroup v1 for that. The virtual disk reads 4 KiB in 115 µs, and 129,000
times a second at a queue depth of 32. Its host may have cached it. [Capacity](../docs/operations.md#sizing) extrapolates these figures.

**One node through HTTP** had all roles, a directory lake on the same disk, and 3,560 MiB: 2,048 for the heap, 512 for the rest of the JVM,
and 1,000 for directories and the page cache. It loaded 300M orders, and its index grew from 10.1 to 12.7 times that memory during the runs.

| load | result | disk reads a second |
| --- | --- | --- |
| As fast as possible, three runs of 60 s | **355,000, 311,000 and 323,000 events/s**; the goal is 87,000 | 41,000 to 57,000 |
| 87,000 events/s and 1,000 queries/s for 60 s | None refused. Send to visible: p50 17 ms, p99 267 ms. Tile p99 2.1 ms. | 14,000 |
| Check of 386M events and 374M keys | All 4.6M groups equal the benchmark's model, and `verify` is clean. | |

```sh
# 22 minutes and 45 GB
NODE_CORES=0-3 GENERATOR_CORES=4-5 bin/bench-keys node "$(mktemp -d)" 1000 --days 30 --history-events 300000000 \
  --ingest 1740,1740,1740 --query-rate 1000 --connections 200 --duration 60s --warm-up 20s
```

**The merge alone**, over 304M to 364M keys, in three intervals of 10 s each:

| index ÷ memory | events/s | bytes read from disk for an event |
| --- | --- | --- |
| 1 | 628,000 to 889,000 | 50 to 116 |
| 3 | 479,000 to 523,000 | 600 |
| 10 | 300,000 to 426,000 | 770 to 940 |
| 30: some directories no longer fit | 60,000 to 89,000 | 3,600 to 4,200 |
| 100 | 22,000 to 32,000 | 10,000 to 11,300 |

```sh
# 15 minutes and 16 GB
taskset -c 0-3 bin/bench-keys curve "$(mktemp -d)" 345 10 30 100 3 1
```

### Measured inputs

| quantity | measured | the plan uses |
| --- | --- | --- |
| Index bytes for an order | 36 with timestamps in seconds, 40 in microseconds | 40 |
| Of these, filter bytes, which should be in memory | 1.6 in runs of over 2M keys, otherwise 2 | 1.6 |
| Lake bytes for an event | 30 | 30 |
| Index checkpoints in the lake | 1.0 times the index; the limit is 1.5, and briefly twice that | 1 to 1.5 |
| Disk reads for an event, with uniformly old amendments | 0.16 with 12 runs in a bucket | 0.2, for 24 runs |
| Restore of an empty disk from a directory lake, on 4 cores | 13.3 GB in 19 to 21 s | 0.65 GB/s for a node |

Each bucket has two replicas. Longer keys and rows take more disk, and the same memory up to about 100 bytes an entry.

### Plan (extrapolated)

The machines run only the `merge` role, with `-Xmx8g`. The others have room for the buckets of one that fails.

| history | 30 days | 180 days | 540 days |
| --- | --- | --- | --- |
| Keys | 39 billion | 234 billion | 702 billion |
| Index, both replicas | 3.1 TB | 19 TB | 56 TB |
| Filters, both replicas | 125 GB | 750 GB | 2,250 GB |
| Machines of 8 cores | 3 | 7 | 17 |
| Memory of each | 96 GiB | 192 GiB | 192 GiB |
| NVMe disk of each | 2.5 TB | 5 TB | 5 TB |
| Index on each, normally | 1.0 TB | 2.7 TB | 3.3 TB |
| Disk reads a second on each, at the peak | 12,000 | 5,000 | 2,000 |
| Key buckets, from the default of 12 | 12 | 48 | 96 |
| Events in the lake | 1.4 TB | 8.1 TB | 24 TB |
| Index checkpoints in the lake | 1.6 to 2.3 TB | 9 to 14 TB | 28 to 42 TB |
| A machine with an empty disk merges after | 1.2 minutes | 3.2 minutes | 3.8 minutes |
| It has its whole index after | 27 minutes | 70 minutes | 85 minutes |

- **Buckets [split](key-index.md#splits) by themselves** at 320 GiB; the default of 12 lasts for about 100 billion keys. Until its compactions end, a split takes
  320 GiB more on two machines. Each bucket writes its own change log, so [S3 requests](../docs/operations.md#s3) grow with the count.
- **Memory for filters** is 3/4 of the machine's or container's memory, after the heap and 768 MiB. With less, a new key costs
  a disk read in each run whose filter does not fit. [Throughput falls](#beyond-memory) gradually, to the disk's IOPS.
- **Free disk** must be twice the output of a compaction, or the compaction waits and lookups probe more runs. An output is at
  most one bucket, and at most 256 GiB. A node writes one large output at a time, and each key about 8 times in all.

### Recovery at this size (extrapolated)

| event | effect |
| --- | --- |
| A node restarts with its disk | The index opens in constant time. The filters of a 540-day machine load in about 4 minutes, during which lookups read them from the disk. |
| A node is away for over 10 s | The others begin to download its buckets, on S3 [as fast as live requests allow](s3.md#live-traffic-first). When it returns under its id, it gets them back and the downloads end. |
| A disk is lost, or a block fails its check | The node restores the bucket, while the other replica continues. |
| Both replicas of a bucket are lost | No new snapshot becomes visible until one replica merges and has caught up. Until it has its whole index, an amendment costs a request to the lake. |
| The checkpoints are lost as well | Every event is merged again. At 330,000 events/s, 540 days take four weeks, so back up `index/` with the events. |
