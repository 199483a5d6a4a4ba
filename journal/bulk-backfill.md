# Backfills at the size of a whole history

## Problem

A backfill took one serial commit for each 20,000 events of the lake, one view at a time, and each manifest kept every step: 40 million steps
and 445 MB for a view at 810 billion events. On 30.7 million events, a view of 4.75 million groups took 158 to 187 processor seconds. Of those, 44 were on the
one apply thread and 21 to 39 in checkpoints: rows arrive in the order of their keys' hashes, so nearly each one wrote a random cell, on every serving node.

## Roofline

Estimated before the work, for a row of 33 bytes:

| work | ns | runs on |
| --- | --- | --- |
| Read, check, hash and merge the runs | 35 | Every bucket |
| Decode and evaluate | 80 | Every bucket |
| Sum by group | 30 in the cache, 100 beyond | Every bucket |
| Write a cell, and checkpoint it | 1,000 and 600 | **One thread of each serving node** |

The last line decides. If a cell is written for each row, 702 billion rows take 8 days on any cluster, however large the steps are. Only a sum over all of a bucket's rows
makes that work follow the groups: 32 million cells, and 4 billion partial sums from 128 buckets.

## Options

Only the last was built, so the others have estimates.

| design | estimate | why not, or why |
| --- | --- | --- |
| Larger steps and a faster scan | 0.6 million rows a second on any cluster | Bound by the apply thread. |
| Fix a snapshot, write segments from its runs, attach them with one command | 0.3 µs a row on one replica, and reducers that scale | The fastest for sums of one table. Shards need negative counts until the attachment. A lost disk or a replay needs the index of that snapshot again. Outer joins, extremes and distinct counts cannot take a retraction before its row, so planned views would need a second builder. |
| Steps over the groups, from a sorted local file that a background scan prepares | 0.4 µs | The file is not durable. After a restart of all nodes, no view is fresh until the scan has been repeated. |
| Sums as index entries that compactions add | | The runs of two replicas overlap in their snapshots, so a sum would count twice. |
| **Steps over the keys, whose changes each bucket sums in its own index; then steps over the groups** | 0.2 µs a row with few groups, 0.5 with many | One mechanism for key and operator buckets. Checkpoints, restores, splits and erasures apply to it as they are. |

The sums are a buffer tree of change arrays with a fan-out of 64 (`DeferredSums`). A view of up to about 15,000 groups never leaves the root.

A replay must find each step again, since a subscriber may change replicas between any two chunks:

| where the steps are | why not, or why |
| --- | --- |
| A compressed list in the state | About 100 KB for a view, but still in proportion to the events. |
| A bounded list of rates, each in positions for a snapshot | The commit rate sets the pace between two entries of the list, without backpressure. |
| Forgotten at the end, and replayed as one step | A shard's checkpoint from the middle of the backfill would count rows twice. |
| **In the snapshot, and then in its pack's index** | They are history, like events. The state keeps five numbers for a view. |

## Measurements

The machine's 32 processors were shared, at a load average of 120 to 500, and the same work varied by 1.6 times. **Wall times say little; compare processor seconds within a row.**
One node had 3 cores and 8 GiB, on the standard workload's lake of 30.7 million events, 27.5 million counted rows and 12 buckets. Each run is the first build of a new process, and ends when the
view is visible, so it omits the last checkpoints. DuckDB 1.5.6 selects the winners from the packs and aggregates them, with 3 threads. The programs alternated.

| view | before | now | DuckDB |
| --- | --- | --- | --- |
| 4.75 million groups, processor seconds | 166, 187, 158 | 60, 82, 48 | 34, 41, 30 |
| The same, wall seconds | 150, 158, 140 | 44, 55, 20 | 16, 36, 10 |
| The same, snapshots | 1,539 | 136 to 289 | |
| 1,600 groups, as the process's second build | | 14, 21, 14 | 25, 35, 24 |
| Of an empty table, wall seconds | | 1.1, 1.1, 1.1 | |
| The 8 views of `normalized.sql`, 6.0 million events, 4.6 million groups | | 197, 128, 146 | 13, 12, 13 |

A further run of the new build ended when the measuring script got a 503 from the saturated machine; the old build got one too. The normalized lake was generated for this, without amendments, and `verify` found its views equal.

The goal was twice DuckDB's speed. A view of few groups reaches 1.6 to 1.8 times, and one of 6 rows a group 0.5 to 0.6. Of that one's 48 s, the buckets took 24, flushes and compactions 3, the apply thread 7
and the JIT compiler 8. The buckets' profile is flat: reading and decoding 23%, expressions 15%, the first sum 24%, the tree 10% and the publication 24%. Planned views run at the speed of their
operators, 10 to 14 µs an event, and are 11 to 16 times slower than DuckDB.

**Several machines were not measured.** The scan divides by the buckets, and each replica repeats it. The publication does not divide: at 6 rows a group it is a fifth of the work, so such a lake gains little from a second machine.
At 22,000 rows a group it is about 10 minutes of hours. Extrapolated to 702 billion rows, two replicas and 136 cores, a view of one table takes 1.3 hours with few groups, and 3 to 4 with many.

| change | gain by itself |
| --- | --- |
| Numbers decoded and encoded without a loop, with the hash in a group's slot | Reading a row took 109 ns instead of 141, and a whole row 257 instead of 280 (one bucket, simultaneous runs, least of 10) |
| A step reads only its part of each run | At most 3%, with steps of 14,000 rows a bucket |
| A hidden class for each projection, so that the JIT compiler inlines its expressions | 0 to 6% for one bucket, and 5 to 12% in a node, within the noise. Not kept. |
| Steps on background threads, and 300 ms instead of 500 until visible | Not measured |

The last followed the only run under load: three nodes of 4 cores, 20,000 tiles and 87,000 events a second. Other jobs left each node 1.6 cores, and tiles were refused before the backfill began.
During it, 15,077 tiles were refused and 215 failed, events took up to 9 s, and the leader changed. The view was exact. It was [repeated later](bulk-speed.md#beside-the-peak-load).

## The state at 810 billion events

`LongHistoryTest` has 2.3 billion snapshots, 115 buckets, a tag for each day, a replaced view for each week, and a running backfill. Its `main` prints the times.

| history | manifest | allocation for an entry | time for an entry, three runs |
| --- | --- | --- | --- |
| 1 day | 1.27 MB | 1.8 KB | 6.5, 19.8, 10.5 µs |
| 540 days | 1.53 MB | 2.1 KB | 6.5, 21.7, 5.3 µs |

The packs grow with the logarithm of the history. Tags, schema changes and their views, and splits grow with their own number, and each has a limit. Corrections of the clock and restorations have none,
and are rare. The steps that releases 1 to 3 listed stay in the state, because their replay needs them.

## What failed

- An operator bucket's compaction takes an empty value for a deletion. A node of the tree whose changes had all cancelled was stored as one, and its publication failed. One seed of the simulation found it.
- I expected 150 to 200 ns for a row of few groups, and measured 250 to 450. No method has over 10% of it.
- Smaller steps cost more than I assumed: 0.8 ms for each bucket and step.

## Left as it is

- **A replay still builds the views that were dropped.** Any past snapshot can be tagged with the views that it had. Change logs and index checkpoints that were written without a view would be wrong input for such a
  tag, and nothing in them shows the omission. Marking them needs a generation in every chunk, segment and checkpoint. A rebuild that writes only the needed snapshots would avoid the question.
- All tables share the runs. A scan skips a run without its tables, and does not decode the rows of others, but it reads them.
- The scan meets the tables' rows in one random order. A join [defers](restatements.md) a row that many earlier ones join.
