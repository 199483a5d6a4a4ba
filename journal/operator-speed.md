# The cost of the operators

**Goal.** The eight views of [the normalized schema](../examples/normalized.sql) in 4 µs of processor time an event, for operators, exchange and their storage, and under 110 bytes of state an event. A handwritten program without exchange or disk takes 0.6 µs.

**Result.** The state meets its goal: 34 bytes of key index and 54 of arrangements, as `bench --workload normalized` reported them for variant B. The time does not: 10 to 13 µs on the machine below.

## Method

I recorded the input of the 24 operator buckets during `bench --workload normalized --history-events 3000000` at 87,000 events/s, and replayed it on one thread through `OperatorMerger` and real run files, with ZGC. Figures are for the last 2.8M events, in 1,200 snapshots.
They omit the senders in the key buckets (1.1 µs in a node's profile) and the change logs (0.8 µs, with those of the key buckets). The 32 vCPUs had a load average of 65 to 600, at which `MergeBenchmark` took 2.3 µs instead of 1.4 to 1.9.
Variants ran side by side. Equal variants differ by up to 10% in time, so the counts say more.

## What each change gained

| variant | operators, µs | with flush, compaction and GC, µs | system calls that read | bytes written | bytes allocated |
| --- | --- | --- | --- | --- | --- |
| A. First version: leaves of 512 bytes, decoded pages in an LRU map | 13.7 | 17.5 | 1.94 | 398 | 8,840 |
| B. A with the next three, and overwriting in the overlay | 9.7 | 11.7 | 0.48 | 150 | 5,870 |
| B without the caches of values and pages | 14.9 | 16.9 | 2.25 | 141 | 10,300 |
| B with leaves of 512 bytes instead of 128 | 9.1 | 11.4 | 0.45 | 217 | 7,790 |
| B with overlays of 2.7 MB instead of 7 | 9.5 | 11.8 | 0.44 | 206 | 5,870 |
| C. B, searching leaves in place, with links from cached pages to their children | 8.8 | 11.6 | 0.48 | 150 | 5,270 |
| D. C without a virtual call for a plain column | 8.0 | 10.4 | 0.48 | 150 | 5,270 |

All are for one event. Another round gave 11.1 µs for B, 10.5 and 10.9 for C, and 10.3 twice for D, so C and D gain about 4% each. Smaller leaves and larger overlays gain no time, but each writes 30% less, and the state shrinks by 11% and 6%.
A read from a run that the page cache has costs about 2.7 µs, so the cache of values is nearly the whole gain.

## Where the rest is

Variant C, for one event:

| arrangement | changes | lookups | bytes stored | rows through flows | µs |
| --- | --- | --- | --- | --- | --- |
| Sales by product, joined to products | 0.77 | 1.24 | 63 | 0.91 | 3.0 |
| Orders by id, with three joins | 0.39 | 1.35 | 5 | 1.16 | 1.8 |
| Orders by currency and day | 0.37 | 0.42 | 101 | 0.36 | 1.7 |
| Revenue by seller, joined to sellers | 0.43 | 0.58 | 33 | 0.46 | 1.5 |
| Items by order | 0.64 | 0.63 | 5 | 1.24 | 1.1 |
| Amounts for `MAX` | 0.37 | 0.42 | 53 | 0.07 | 1.0 |
| Days by seller and buyer | 0.37 | 0.32 | 2 | 0.57 | 0.7 |
| Refunds, twice | 0.08 | 0.14 | 1 | 0.17 | 0.4 |

An event is 3.4 changes, 5.1 lookups, 2.5 writes and 4.9 rows through flows. In the same minutes, a key bucket took 1.7 µs for one lookup, one write and one row. At those prices the roofline of this design is about 7 µs, so 4 needs fewer operations, not faster ones.
The profile is flat: no method has more than 7%.

Changing every exchange rate restated 1.8M orders at 0.56 µs each, and the longest step took 28 ms.

## Wrong guesses

- **Allocation.** With a young generation of 12 MB, which stays in the processor's cache, the operators were no faster (9.9 against 9.2 µs).
- **Large keys.** I expected them to dominate. The two arrangements with the largest keys take a quarter of the time; two million small keys of products take more.
- **Snapshots.** Merging eight snapshots into one saves 15%, so fewer buckets would save less than that.

## Not built

| option | estimate |
| --- | --- |
| One entry for all arrangements that are joined on a key | 5.1 lookups become 3.0, which saves about 1.4 µs. A compaction would have to rewrite entries to remove a dropped view's part. |
| Appending to a large key that only joins read | Saves about 1.2 µs and a third of the stored bytes. The bytes would depend on the snapshots, not only on the rows, and retractions would need a consolidation. |
| One difference instead of an old and a new row, where flows only add a group's sums | 0.6 fewer rows through flows, about 0.4 µs. |
| Replicating the small side of a join | No gain in processor time. It would spread one exchange rate's orders over all buckets. |

## The second pass

I replayed generated events through all 36 buckets on 4 threads, with real run files: 4M rows of history, 1M of warm-up and 3M measured, in snapshots of 60,000. All variants gave equal sums for the shards.
Those of one round ran side by side, once each, at a load average of 60 to 400. Equal variants differed by 5%.

| round | variant, each with those above it | key buckets, stage 1, stage 2, flush: ns an event | sum | system calls that read |
| --- | --- | --- | --- | --- |
| 1 | Before | 1,903; 4,984; 2,266; 859 | 10,013 | 0.56 |
| 1 | Blocks of resident runs are copied from a mapping | 1,765; 4,590; 1,858; 839 | 9,053 | 0.07 |
| 1 | A key bucket prefetches its own rows, 64 at a time | 1,610; 4,542; 1,912; 833 | 8,899 | 0.07 |
| 1 | A cache probe without branches, short copies as two words, arrays for two maps; lookups in batches of 256, which was not kept | 1,496; 4,476; 1,839; 872 | 8,684 | 0.07 |

Only the mapping's gain exceeds the noise by itself. It took lookups from 13.8% to 8.6% of the samples. A mapping alone would serialize the reads of a cold run, so one read in 16 stays a system call that cannot wait, and a miss switches the run back.

| not kept | result |
| --- | --- |
| A cache of values three times as large | 0.53 reads instead of 0.56: most are the first read of a page since it was written. |
| Compact object headers | 7% fewer bytes allocated, and no time. |
| Descents in lockstep with prefetches, a separate table of leaves, and direct calls of constants | 8,793 ns against 7,965 and 8,410; at most 3% better relative to the unchanged flush. |
| Slices of 48 rows; higher inlining limits | Within the noise. |
| G1 | 6% here, and 6, 10 and 12% of a saturated node in three runs side by side. The collector is chosen for the tiles' tails. |
| A second replica that only follows checkpoints | Not built. It would save about 10 of three nodes' 50 µs, but a failover would replay up to 35 s of events, an estimated 2.5 s instead of 0.4. |
| A second replica that stores rows and runs no operator | Not built. It would save about 5 µs, and end the comparison of replicas. |

The profile is flat again: of the replay's time, storage reads take 19%, its writes and flushes 17%, joins and their flows 22%, the trees 16%, key buckets 16% and the batches 8%.
