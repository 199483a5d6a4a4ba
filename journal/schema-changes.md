# Schema changes

## Problem

Everything derived from the lake is a deterministic function of the log: that is why two replicas of a bucket need no
protocol, and why any disk can be discarded. A new view needs every current row once, while amendments keep retracting rows,
and it must survive whatever the rest survives.

## Options

Only the last one was built, so the others have arguments and no numbers.

| design | why not, or why |
| --- | --- |
| Emit the whole view in the snapshot that creates it | Deterministic and trivial, but one snapshot is as large as the lake: every view stalls, and memory is unbounded. |
| A second pipeline that replays the lake for the new view | Reads superseded events too, needs a second key index, and needs its own checkpoints, failover and hand-over to the live pipeline. |
| Compute the view in DuckDB at a pin, and load it as a checkpoint | The result is not a function of the log, so a rebuild needs the same job again. `verify` would compare DuckDB with itself. |
| One part of the keys in every snapshot | Needs no commands, but the commit rate would set the pace, with no backpressure. |
| **Steps in the log, each a range of key hashes** | The key index already has every current row, sorted by hash. |

In the chosen design, a bucket adds its rows of part i at the end of step i's snapshot, and applies an event to the view only if the
key's part is done. The result is ordinary change records. Change log, subscriptions, replicas, checkpoints and regeneration did
not change, and a replay from snapshot 0 repeats the backfill. The price is a snapshot id for each step in every later manifest.

[Backfills at the size of a whole history](bulk-backfill.md) replaced the fixed steps and their list.

## The cases that shaped it

| case | decision |
| --- | --- |
| A committed row overflows the new view | The bucket skips it, on addition and retraction alike, and stores the error as an entry of its index, so a restored replica knows it too. A view is ready only when every bucket has confirmed its last step. A failure is an implicit `DROP`, which frees the memory and the name by the path that exists anyway. |
| Events that were validated before the view | The buckets catch their overflows up to the last step, and the state machine refuses them after it. The first step waits 1 s, so ordinary requests are never refused. |
| A name that is used again | View ids are never reused. Remote reads carry them, since two nodes can resolve a name differently. |
| Which schema a component uses | A merge uses each snapshot's own, so that replicas agree. A shard uses the newest, so a drop frees memory at once. Its checkpoint then lacks a view that still existed at that snapshot, and a lagging node would take the view for empty; so a checkpoint has the writer's schema version. |
| Old files | A file reference has a column count. Row groups of one Parquet file must have the same columns, so a merged pack has a file for each count. |
| `ADD COLUMN day` under a view with `GROUP BY day` | In SQL the column would now hide the alias. `verify` shows each view only the columns that it was created over. |
| A superseded row overflows the new view | The view is valid, but DuckDB may push its `WHERE` below the join that removes that row. `OFFSET 0` prevents it. |
| A retry | A change names its base version. "The same text as last time is a repeat" would have ignored a deliberate second `DROP` and `CREATE`. |

## Measurements

Other jobs shared the cores throughout, and each large case ran once, so the latencies are rough. The view groups the orders by
seller, Tokyo day and currency: 5.8 million groups in the large lake.

| lake | rows in a step | time until ready | refused or failed queries | p99 from send to visible, in each 10 s |
| --- | --- | --- | --- | --- |
| 10,000 events, 3 idle nodes | | 6.2 s for a node's first change, which loads DuckDB; then 2.9 and 2.6 s | | |
| 20 million events, 1 node of 4 cores | 50,000 | 88 s | 0 | 314 to 1,128 ms; 721 to 1,940 ms in the 40 s after it |
| The same | 20,000 | 119 s | 0 | 158 to 775 ms; 109 to 338 ms in the 40 s before it |

The large runs had 17,400 events/s and 5,000 queries/s, and ended with a clean `verify`. Run `snaproll schema --apply` against:

```sh
bin/snaproll bench --nodes 1 --history-events 20000000 --query-rate 5000 --event-rate 17400 --connections 200 --duration 150s
```

I expected the scan of the index to dominate. In a profile the merge threads took about half of the time of the one apply
thread, which needs over 2 µs for a row, because rows in hash order touch random cells. So a step of 50,000 rows holds the other
views for over 100 ms, and a step is now 20,000. The noise between the two runs is too large to confirm the gain. A faster
backfill would have to apply a step on several threads.

Without a backfill, `MergeBenchmark` over 10 million events took 1,916 ns for an event before the change and 1,960 ns after it,
in one pair of simultaneous runs; at 5 million events it was 2,893 and 2,687 ns.

In simulation seeds 1 to 1,000, half of which change the schema, 9,388 answers came from backfilled views, 25 seeds had an
overflow, and 204 refused events of an older schema. None had a violation.
