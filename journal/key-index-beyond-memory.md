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
sooner would reduce that, for more writes. Not built, because [the plan](../docs/capacity.md) keeps the filters in memory.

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

[docs/key-index.md](../docs/key-index.md#beyond-memory) has the run with 374M keys. The first attempt was killed by its cgroup: I had allowed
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
