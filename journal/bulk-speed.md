# The speed of new views, rebuilds and `load`

**Goals.** The views of `normalized.sql` as fast as DuckDB recomputes them, a view of one table twice as fast, a rebuild at 1.5M events a core-second and `load` at 0.4M rows.
Beside peak ingest and 20,000 tiles/s: no failed tile, page p99 within 100 ms, and events visible in 2 s.

**Result.** All four speeds are still missed by far. On 4 cores the normalized views take 10 to 18% less time, and `load` 2 to 15%. Two defects under load are fixed, and one is open.

## Method

```sh
snaproll bench events --seed 42 --url $URL --event-rate 0 --duration 1s --output events.gz --history-events 15000000
snaproll bench events ... --workload normalized --views seller_daily_revenue --history-events 4000000   # 6.06M rows
time snaproll schema --url $URL --apply views.sql   # after dropping the first view, and a restart
time snaproll rebuild --url $URL
time snaproll load --url $URL --table orders orders.parquet   # random UUIDs, into a new lake of marketplace.sql
snaproll bench --query-rate 20000 --bulk rebuild,view
```

One node has 4 cores and a heap of 8 GiB that is touched first. Its time includes 4 to 15 s of the JIT compiler. DuckDB 1.5.6 has 4 threads, reads `duckdb-view`'s rows, and stores each view as a table.

Before the changes (6e941dd1), three runs on an otherwise idle guest with 32 vCPUs of an AMD EPYC, with the jobs on disjoint cores:

| job | wall, s | processor, s | DuckDB's processor, s | ratio of medians |
| --- | --- | --- | --- | --- |
| Eight normalized views, 4.0M groups | 29.9, 28.1, 26.9 | 98, 87, 84 | 11.8, 9.1, 9.7 | 9 |
| One view of 15M events, 4.6M groups | 13.6, 14.8, 13.1 | 38, 43, 38 | 12.7, 9.3, 9.5 | 4 |
| A rebuild of that lake | 16.7, 13.3, 14.5 | 50, 39, 43 | | 0.35M events a core-second |
| `load` of 8M rows of Parquet, node + client | 25.6, 20.7, 22.8 | 67 + 23, 53 + 19, 60 + 21 | 8.1, 8.2, 6.6 | 10 |
| The same as CSV | 21.6, 18.1, 19.3 | 61 + 9, 48 + 9, 51 + 10 | 15.6, 13.0, 12.1 | 5 |

The runs of the new build on that guest exceeded the time limit of my script, which gave them one more job, and their output was lost.
All other figures here are from a shared guest with a load average of 80 to 340, in which equal runs differ by up to 1.5 times.

Old and new side by side on 4 cores each, three times. The new build also has the other changes of that day. The single view and the rebuild were not compared.

| job | wall before, s | wall now | processor before, s | processor now |
| --- | --- | --- | --- | --- |
| Eight normalized views | 31.8, 28.6, 32.4 | 28.0, 25.6, 26.7 | 100, 86, 100 | 89, 76, 76 |
| `load` of 4M rows of Parquet, node + client | 24.7, 15.1, 21.6 | 22.7, 12.9, 19.3 | 46 + 17, 36 + 15, 43 + 16 | 47 + 14, 34 + 11, 43 + 12 |
| The same as CSV | 13.1, 12.1, 12.8 | 12.8, 10.7, 11.3 | 37 + 7, 33 + 7, 32 + 7 | 39 + 7, 30 + 6, 33 + 6 |

## What each change gained

| change | gain by itself |
| --- | --- |
| `load` looks up a chunk while its predecessors commit, if they share no key | With the next row: 25.5 to 21.7 s on 4 cores, side by side, and 16.0 to 13.8 s on 16. One run each; not measured alone. |
| The client formats Parquet's numbers and copies its text without a `String` | Client against a mock server: 20.5 to 16.6 processor seconds |
| The check of a text file skips bytes that change no result | Likewise: 10.3 to 8.6 s |
| Five chunks in flight instead of three | Against a mock with 100 ms a request, a CSV took 18.9 s instead of 23.2. No gain showed against a node on a local disk. |
| The chunks of a large snapshot are staged on all apply threads | The normalized publication on 16 cores took 4 s instead of 6, in which the one apply thread had been saturated. One run each. |
| The last step of a backfill is almost empty, and waits for the serving nodes | See below: page p99 during a rebuild fell from about 470 ms to 19. |
| A step's target is 300 ms above the latency of a shortest step | Under load, publication steps grew to 20 times the shortest. A rebuild of 5M events took 41 s against 39, since the cores were full. One of 11M reached 97% in 150 s; before, it had not ended after 200. |

## Beside the peak load

Three nodes of 4 cores, 20,000 tiles and 87,000 events a second. No tile failed in these runs.

| operation | history, without the warm-up's events | s | page p99, ms | longest send to visible, s |
| --- | --- | --- | --- | --- |
| A view, before the changes; nine times | 3M or 6M | 3.3 to 6.6 | 9 to 14 | 0.4 to 0.6 |
| A rebuild, before; four runs | 3M or 6M | 12 to 16 | **152, 451, 471, 504** | 0.6 to 0.8; once 2.8 |
| A view, now; three times | 3M | 3.8 to 5.9 | 13 to 15 | 0.5 |
| A rebuild, with the short last step | 1M | 8 | 19 | 0.7 |
| A rebuild, now | 3M | 12 | 18 | 0.9 |
| Normalized: a view of `orders`; three times | 4M | 4.1 to 7.7 | 23 to 42 | 0.6 to 0.8 |
| Normalized: a rebuild, with the short last step | 3M | 39 | 36 | 1.1 |
| The same with the new target | 3M | 41 | **136** | 1.2 |
| The same, heaps of 12 GiB | 4M | 52 | 29 | **7.9** |
| The same, lake on a tmpfs | 4M | 47 | 29 | 1.1 |

The 7.9 s were one pause of commits with idle cores. I suspect the shared disk, and have not proved it.

**The switch stalled all reads.** A replacement takes its name once the buckets have merged its last step, and then every read needs that snapshot. The shards were still two steps behind.
Answering from the old view until a node has the switch would remove the wait entirely, but the parser would then depend on the node's progress. A read still waits as long as one commit takes to become visible.

**The pacer starved under load.** It aimed at a latency of 300 ms, which a loaded normalized cluster has without any step, and so stayed near 20,000 rows a step at any size of the lake.

**Open: a second copy of the views can exceed the heap.** With 8M rows of history and 8 GiB, the scan pool rose to 2.1 cores a node at 97% of a normalized rebuild, and commits slowed to a few a second until I ended the run.
Without a rebuild and with 2.5 GiB, the scan pool took 0.8 cores as soon as tables were evicted, in rankings of their series: `TopSeriesSelector` reads only the heap. I infer the same cause.
Evicting the new views first would only postpone it to the switch. The remedy is a selector for segments, which [release 5 has](evicted-tables.md#a-rebuild-that-doubles-the-rollups).

## Where the rest is

| share of the node's samples | normalized views | one view | `load` of CSV |
| --- | --- | --- | --- |
| Parsing and validation | | | 14% |
| Parquet files: writing, reading back, packing | | | 13% |
| The comparison's keys and lookups | | | 5% |
| Key buckets: scan and first sums, or merge | 5% | 26% | 9% |
| Operators | 27% | | |
| Deferred sums and their publication | 6% | 14% | |
| Flushes, compactions and change logs | 7% | 8% | 5% |
| Shards: apply and checkpoints | 16% | 23% | 10% |
| JIT compiler and collector | 30% | 20% | 33% |

No method has over 5%. The scan of the normalized views kept 10 to 11 of 16 cores busy, and 4 cores are full throughout, so there are few idle cores to gain.

- **Views.** DuckDB's whole recompute costs less than our shards' apply and the flushes together, and it keeps no arrangement. The operators' own [roofline](operator-speed.md#where-the-rest-is) is 7 µs an event, against 1.6 for DuckDB.
  Reaching it takes a builder that sorts each stage's input by key, and writes runs and segments directly: a second implementation of every operator.
- **A rebuild** spends 8 of its 50 s on the key indexes, which is 1.8M events a core-second. The rest is the backfill.
- **`load`** is the write path with a CSV parser, and that path takes 5 µs an event without the parser, twice the goal. The hashing of files had already been removed. Sending Parquet's columns would save an estimated 25%, with a second conversion of types in the node.

## Not kept, or not built

| option | result |
| --- | --- |
| Streaming a request's body instead of the HTTP client's copy | 15.9 processor seconds against 15.5 |
| The serial collector, or huge pages, for the client | 12% of the client and 2% of the whole; huge pages cost more. A fixed young generation would conflict with a user's `-Xmx`. |
| Parquet batches of 8,192 rows | Within the noise, and four times the heap for wide rows |
| Scanning small tables last, to avoid retractions | Estimated 5%: only 0.46 of an event's 4.9 rows through flows belong to the join that retracts |
| One replica builds, and the other restores its checkpoints | Not built. It halves a cluster's processor time, but a lost node would stop all views until the other has restored. |

My wrong guesses: that the operators' barriers left cores idle, which only the publication did; and that the client of `load` was negligible, whereas for Parquet it was a quarter.
