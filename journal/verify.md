# Recomputing a snapshot in DuckDB

## Problem

`verify` and `duckdb-view` must pick the winning event of each key from the raw files: the highest version, then a delete, then
the later event. The goal for `verify` was 4M events/s on 4 cores in bounded memory, with 200M or more events.

## Setup

DuckDB 1.5.6, 4 threads, `memory_limit` 2 GiB, on a shared 32-core AMD EPYC guest whose load average was between 4 and 460.
Wall times are therefore noisy, and user CPU time is the better comparison. The data is generated: 36-character random keys, 12%
of the events amend an earlier order, 60,000 sellers over 30 days. The view is `seller_daily_revenue`, which has 4.7M groups
at 30M events and 5.6M at 200M. Every form that finished gave the same group count, order count and net sum.

## Choosing the winner

Each time includes the view's aggregation and excludes the comparison. Lists are separate runs.

| form | 30M: wall s | 30M: CPU s | 200M |
| --- | --- | --- | --- |
| No merge, only the view (the lower bound) | 10.4, 5.0, 6.2 | 27, 20, 22 | not run |
| `arg_max` of the row, grouped by key | out of memory after 87 s | | not run |
| `row_number()` over all rows | 25.1, 14.0, 15.8 | 68, 50, 55 | 231 s, 675 CPU s |
| Rank the rows whose key hash repeats; `UNION ALL` with the others | 18.7, 12.0, 16.0 | 53, 45, 48 | out of memory |
| Rank only the keys and versions whose hash repeats; anti-join the losers' positions | 14.1, 9.4, 13.6 | 42, 36, 41 | out of memory |
| The same, one statement for each stage | 11.9 | 39 | out of memory in the last stage |
| The same, with the last stage in batches of 16M rows | see the whole command below | | 84 s, 268 CPU s, 2.4 GiB resident |

`duckdb-view` prints the anti-join form as one statement, and `verify` runs the same stages in the last form. The anti-join
reads the files three times, but no operator holds every key or a whole row, the last scan skips the key column, and all views
of a table share the ranking.

## Wrong guesses

- I expected `arg_max` to be the fastest, as one hash aggregate. It was the only form to fail at 30M events.
- I took "joins, windows and aggregates all spill" to mean that any query of them is bounded. The winner at 30M ran out of
  memory at 200M. In separate statements the hash aggregate (14.9 s), the semi-join (8.7 s) and the window (10.4 s) each
  finished. The anti-join that feeds the view's aggregate still failed, and it failed at 30M events in 256 MiB too.
- The planned remedy was to partition by key hash. I did not build it, because each partition would scan all files again, so
  the work would grow with the square of the lake. Batches of files are linear: each needs only the superseded positions in
  its own range, and counts and sums add up across batches.

## The whole command

Against one node holding 30M events and 4.7M groups, with `verify` on 4 cores. The answer is 177 MB of CSV, which `curl` alone
fetched in 5.0 s.

| variant | wall s | CPU s | resident |
| --- | --- | --- | --- |
| Download after the recompute | 20.6, 26.2, 21.9 | 52, 58, 53 | 2.2 GiB |
| Download during the recompute (kept; run alternately with the above) | 23.2, 20.2, 17.7 | 62, 60, 52 | 2.2 GiB |
| `--memory-limit-mib 256`, which means one thread | 61.1 | 57 | 0.6 GiB |

The gain of the concurrent download is within the noise of these runs. With 2,000 small files of 350 rows, the whole command
took 3.4 s (about 2 s of any run is fixed cost), and a sum over the printed view took 0.6 s.

The goal is missed: 1.3M to 1.7M events/s for the whole command with 6 events per group, and 2.4M events/s for the recompute
alone at 200M. On this data the view's own SQL, with no merge, reaches only 3M to 6M events/s; 2.0 s of its time at 30M is
`AT TIME ZONE`. Rewriting that expression would be faster, but the recompute would no longer run the SQL that the user wrote.

## Second round

[The last section](#repeating-the-measurement) has the commands. The node shared the 4 cores with `verify`, and so did other jobs at times: CPU time is the better comparison.

| data | version | wall s | CPU s |
| --- | --- | --- | --- |
| 60M events, Zipf sellers, 2.4M groups | before | 26.9, 26.7, 27.4 | 87, 86, 89 |
| | after (not run alternately) | 23.5, 22.8, 22.7 | 79, 77, 75 |
| 30M events, uniform sellers, 6.3M groups | before | 25.7, 24.7, 28.1 | 78, 75, 79 |
| | after (run alternately) | 22.7, 22.2, 33.0 (busy cores) | 71, 67, 66 |

The goal is still missed: 2.6M and 1.3M events/s. Of the 76 CPU seconds at 60M, 40 find the superseded events (15 for the
repeated hashes, 14 for the candidates, 11 for the ranking), in hash tables far larger than the caches.

Each attempt by itself, one run:

| attempt | result |
| --- | --- |
| Print the expected rows as CSV and compare the bytes; compare as multisets only if they differ (kept) | 3.4 s to 1.9 s of wall time for 6.3M groups. A sum of row hashes was estimated at 3 CPU seconds against 5, but is not exact. |
| One thread for each batch, four batches at once (kept) | 4.9 to 3.2 CPU seconds for 15M skewed events, and 4.4 to 2.7 for 7.7M uniform ones. Adding up the batches takes part of that back. |
| `_deleted` as the first column, because a count over `UNION ALL` decodes that one (kept) | 3.7 to 0.5 CPU seconds at 60M. |
| A list scan instead of a binary search for time zone offsets more than 50 years ahead (kept) | Planning a view falls from 0.53 s to between 0.04 and 0.13 s. |
| No file cache in DuckDB; its library loaded on another thread (kept) | Within the noise. |
| One batch whenever its superseded events fit | The parallel aggregate spills: 21 to 25 s against 11 s for that stage at 60M, on busy cores. |
| A Bloom filter in Java, as a vectorized DuckDB function, to find repeated keys | Slower: 14.5 against 12.8 CPU seconds for the two stages at 30M. |
| Sorting the hashes instead of grouping them | 19.5 against 4.9 CPU seconds. |
| 32-bit hashes | 12.6 against 15.4 CPU seconds at 60M, but a fifth of a billion keys would collide. |
| `arg_max` instead of the window | 4.3 against 5.2 CPU seconds, before the join that turns winners into losers. |
| Column statistics through `union_by_name`; narrower integers; allocator settings | 18 to 19 CPU seconds for the aggregate, against 19 to 21. |

I expected the aggregate to cost in proportion to the groups. With more than two threads and millions of groups it costs about
500 ns for every input row, and events in time order did not lower that.

## Large views on a node that lacks shards

Such a node builds an export in memory. With `--replicas 2` and 8 GiB heaps it refused 39M groups with 422, so nothing was compared.
The answer is now downloaded in ranges whose boundaries come from the recompute, and concatenated, so the comparison is unchanged.
On 6M uniform events, 3.1M groups and `--replicas 1`, with all nodes on 10 cores that other work shared:

| nodes, heap | one export | parts of 1M groups | parts of 250,000 groups (kept) |
| --- | --- | --- | --- |
| 4, 2 GiB | 5.3 to 7.0 s | 7.8 to 8.8 s | |
| 4, 640 MiB | 422 | | 11.0 s |
| 4, 512 MiB | the node ran out of memory | 9.0 s | |
| 10, 200 MiB | | the node ran out of memory | 11.9 and 13.5 s |

The first plan was to request the whole view and split it after a 422. But the node that merges receives the other nodes' rows before it
counts them, and ran out of memory instead. So the whole view is requested only from a node with every shard, or for a table
of at most 250,000 events. The cost is that parts do not overlap with the recompute. The merging node now also counts each part's rows on arrival: with 4 nodes of
512 MiB, three exports of that view got 422 in 0.3 to 0.5 s, and `verify` was then clean in 8.8 s.

## Details that a simple query gets wrong

- A user column named `file_row_number` or `file_index` hides DuckDB's virtual column. Renaming the columns by position in the
  table alias makes the virtual ones visible again.
- `read_parquet` expands every path as a glob. `[`, `*` and `?` are escaped with brackets. In such a pattern a backslash is a
  directory separator, so it becomes `?`.
- A cast from text to `DECIMAL` rounds, which would hide a wrong digit. A number in an answer must print back as it was read.

## Repeating the measurement

On 4 vCPUs of an AMD EPYC that it shared with the node, in three runs each:

| data | groups | seconds | events/s |
| --- | --- | --- | --- |
| `60000000 zipf` | 2.4M | 22.7 to 23.5, with 2.4 GiB resident | 2.6M |
| `30000000 uniform` | 6.3M | 22.2 to 33.0 | 0.9M to 1.4M |

With `--memory-limit-mib 256` the first takes 109 s and 0.7 GiB. To repeat it:

```sh
bin/snaproll cluster --dir /tmp/orders --nodes 1 &
java server/src/test/java/io/snaproll/tool/verify/OrderLoader.java http://127.0.0.1:8400 60000000 zipf   # JDK 25, once ready
time taskset -c 0-3 bin/snaproll verify --lake /tmp/orders/lake --url http://127.0.0.1:8400
```
