# Rebuilding without an outage

**Problem.** The remedy for a `verify` mismatch was to stop every node, delete the derived files and replay every commit. A past tag replayed them too, with the backfills of views that were dropped long ago.

## Options

Only the last one was built, so the others have no numbers.

| option | verdict |
| --- | --- |
| `REFRESH` of every view | Not enough: a backfill reads the key index, which may be the wrong part. |
| A second stack of indexes, change logs and shards under a prefix of the lake | It needs its own placement, recovery and cleanup, and a switch of every reader. |
| Batch rounds that shuffle partitions through the lake | Scales across machines, but writes all events again, and still has to catch up with the live commits. |
| A new generation of the key indexes, built in bulk; a switch at a fixed snapshot; then `REFRESH` | Chosen. Only the index is new: arrangements and shards are rebuilt by the [replacement of views](view-replacement.md). |

The price is that every building node decodes all event files and keeps its own buckets, and that the winners are written as a run and then scanned again.

A past tag shares the partitioning, but sums the winners directly, and needs no index. With joins, an active backfill or an erased view, its shards depend on more than the winners, so it still replays. So do more than three pending tags, which share one replay.

## What failed

- **I expected a replacement to be invisible.** The history checker got 404 at retained snapshots from before the switch. A replaced view now stays readable until they expire.
- **A healed index retracts rows that the wrong view never had.** Its row counts became negative, and two invariants stopped the node just before the switch. A view that two generations have fed now tolerates them, until it is retired.
- **The first checkpoint of a generation was uploaded once.** If it was lost, the second owner waited forever.
- **A bulk build numbers its dictionary differently from a replay**, which broke an assumption of erasure. A checkpoint now names the snapshot of the bulk build that it descends from.
- **I estimated 0.33 µs an event for the bulk pass**, and measured 0.6 to 0.86. A profile had 853 samples in partitioning, 1,667 in sorting and projecting, and 1,536 in spilling the sums. Cache misses on the winners' records were 12%, so they are now prefetched; I did not measure that change by itself. The growth of the heap was about 19%, so the runs below touch it first.

## Measurements

One node, 4 processors, 4 GiB, the single-table workload. Old and new ran alternately, on a machine with a load average of 80 to 340, so the table has processor seconds of the whole process, with 3.5 to 11 s of the C2 compiler. The offline rebuild includes the start of the JVM. The USD totals of old and new were equal in every run.

| task | events | replay, s | bulk, s | events per core-second, medians |
| --- | --- | --- | --- | --- |
| Offline against online rebuild | 12.3M | 53.4, 54.9, 55.4 | 41.1, 37.4, 45.7 | 0.22M, 0.30M |
| Past tag | 11.8M | 50.1, 48.4, 48.5 | 37.3, 40.0, 35.6 | 0.24M, 0.32M |
| Past tag after one dropped view's backfill | 12.3M | 69.1, 66.1, 77.8 | 38.6, 36.4, 35.6 | 0.18M, 0.34M |

Before the prefetch and without touching the heap, a tag took 42.2 and 41.1 s against 45.3, and a rebuild 49.1 against 53.3.

**The goal of 1.5M events per core-second is missed by a factor of five.** I had assumed that the index dominates a replay. But the online rebuild spends only 13 to 14 s on the indexes, and the rest on the views; and a tag spends 9 to 10 s applying the sums to shards. A much faster rebuild has to sort by group and write segments directly.

Not measured: several machines. A rebuild beside the peak load was [measured later](bulk-speed.md#beside-the-peak-load).
