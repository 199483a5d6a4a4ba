# Where joins run

**Problem.** A view read one table, because key buckets never communicate. A refund names only its order, so revenue by seller needed a producer that copies columns.

## Options

| option | size | verdict |
| --- | --- | --- |
| A new service of operator partitions, with its own log, checkpoints, placement and recovery | It would repeat about 2,500 lines of `merge` | Not built. Every recovery rule would exist twice. |
| One partition for all stages, with positions (snapshot, stage) | Fewer streams | Not built. Each partition would wait for every other one within a snapshot, once for each stage, and a replay would need all of them at once. |
| Children stored in their parent's key bucket | No exchange | Not built. It needs immutable foreign keys, and a new table. |
| **Operator buckets:** further ids in the same space, with another `Merger` and another `PipelineInput` | About 500 new lines in `merge` | Chosen. |

Only the chosen option was built, so the comparison is by reading.

## Decisions within it

- **Row changes travel in the change log of the shards.** A record's shard id is then a destination id beyond the shards. Subscriptions filter by that id already, so fetching, reading the lake, gaps, regeneration and the comparison of replicas
  serve both consumers. Row records come first in a chunk, so a node with all shards can tell from one record whether it must filter. My first design decided that from the bucket layout, which is wrong on a node that reads a segment before its log has the stage.
- **Placement is that of the key bucket with the same index.** `Membership` and the log's rules did not change. The cost: a stage never has more buckets than `init` gave the lake, and does not split.
- **Inputs are read bucket by bucket,** not in the order of arrival. Replicas must produce equal bytes, and a batch's boundaries decide the order of the output.
- **A rewound replica never skips to a checkpoint.** A replica whose input has expired normally does. One that was rewound to regenerate changes would jump over exactly those changes, and be rewound again forever.
- **Change logs are kept for running replays,** which heartbeats report. Otherwise the collector deletes what an earlier stage regenerates before the later stage has read it.
- **An operator bucket flushes in every phase of an erasure.** The erasure waits for old change logs to expire, and an idle bucket's checkpoint would retain them.

## What is refused, and why

- **Many-to-many joins.** All views share one frontier, so one quadratic snapshot would stall every tile. They need a logged budget after which the view alone fails.
- **Arithmetic over two tables.** Ingestion cannot check it, so an overflow must become data that refuses the reads of one cell. Until the query path has that, the planner pushes every fallible expression to a table's scan, and refuses the rest.

## Evidence

The simulation's 150 seeds with joins run the same faults as the others: kills, pauses, lost and old disks, deleted and corrupt derived data, splits, past tags and erasures.

Requests of ten rows reached no size boundary, so those seeds also draw `SizeThresholds`. Seeds 1 to 150 and 1,000 to 1,400 passed at once, which could have meant that they check nothing. Three planted defects, on seeds 1 to 60, each failed:

| defect | seen as |
| --- | --- |
| Lookups skip a snapshot's temporary runs | A wrong answer |
| A subscription reads the buckets in either order | Replicas that compute different changes |
| A removed row's page is not appended to its predecessor | A wrong answer |

An operator bucket without input checkpoints every 4,096 snapshots, so it retains the change logs of up to twice as many.

An independent generator compared 67 seeds with PostgreSQL 18 at every snapshot, on real processes, and found no difference. It found one hole in the limit of a group's text: dimensions such as `COALESCE(a.label, b.label)` repeat a table's text,
and 300 of them stored a group of 19 MB. Each such text now has a share of the limit.

At 87,000 events/s on three nodes of a machine at load average 50 to 75, in three alternating runs, with start and warm-up included:

| views | send to visible, p50 | p99 | processor time for each event |
| --- | --- | --- | --- |
| Refunds joined to orders | 23, 337 and 25 ms | 338, 1,299 and 144 ms | 69, 62 and 66 µs |
| One view of each table | 31, 29 and 23 ms | 85, 95 and 79 ms | 42, 43 and 40 µs |

The second join run overlapped a build. The operators allocate for each row, and have not been tuned.
