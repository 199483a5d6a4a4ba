# The load generator and its model

## Problem

The benchmark must offer 400,000 queries/s from at most 16 cores in an open loop. It must also check answers
exactly at any snapshot while 87,000 events/s reach several nodes at once, for 45 minutes: 235 million events.

## The model keeps two bytes per order

A stored row per order (seller, time, currency, two amounts, version: about 28 bytes in primitive arrays) would
be needed twice, because the generator runs ahead of the model. That is about 11 GB after 45 minutes, by
arithmetic; it was not built.

Instead, every version of every order is a pure function of (seed, order index, version), computed by replaying
at most 8 amendments. An event is one `long`. The generator keeps a byte per order (its last version) and so does
the model (a bit for each version that has arrived, which also tells a duplicate refund from a late one). Two
events with one key and version are identical by construction, so order within a snapshot cannot matter.

| measured with 6M history orders and 2.4M live events, on a busy machine | |
| --- | --- |
| Live heap, with 2.4M revenue groups | 282 MB |
| Applying 6M events to the model | 1.2 to 6.1 s over five runs |
| Expected rows of one seller tile | 0.6 to 1.1 ms |
| Expected rows of a marketplace tile; of a top 10 | 15 to 19 ms; 30 ms |
| Expected rows of the whole revenue view, in 30 slices | 2.8 s |

The model has no coarser totals, so it cannot share a shortcut's bug with the server. The cost sets the sample
rates: 100 a second for each seller tile type and 4 for each of the others, about half a core.

The model only moves forward, and an answer may be stale. So it trails the newest observed snapshot by 20 s, and
catches up between steps. A sample that it has already passed fails the step, so that a stale server cannot avoid
the check. Samples are chosen before the request is sent, so fast answers are not favoured.

## Generator ceiling

Measured with a test class that `bench --server netty` has since replaced (see references.md): 12 epoll event loops on 16 cores, 6,000 connections, the standard tile
mix, against a fixed 2.5 KB body served from 12 other cores. 32-core AMD EPYC guest, G1, consecutive 5 s steps.
Builds were running on the same cores (load average 7 before the run).

| offered | answered/s | failed | page p50, p99 (ms) | generator lag p99 (ms) | generator cores |
| --- | --- | --- | --- | --- | --- |
| 50,000 (cold JVM) | 49,846 | 0 | 0.38, 57 | 17 | 3.2 |
| 400,000 | 399,120 | 0 | 0.83, 60 | 50 | 9.5 |
| 400,000 | 398,952 | 0 | 0.83, 11 | 4.3 | 8.7 |
| 400,000 | 399,267 | 0 | 0.89, 11 | 3.8 | 9.0 |
| 600,000 | 601,229 | 0 | 73, 306 | 301 | 12.3 |

So 400,000/s is within reach at about 22 µs of CPU per query, and 600,000/s saturates the 12 loops.

With the event stream and the model in the same JVM (87,000 events/s to a server that discards them, no samples),
the rate held at 400,000/s in every step, but the tail did not. Other processes kept the machine near saturation
(load average 13 to 31):

| collector | page p99 (ms) of each 7 s step at 400,000/s | pauses |
| --- | --- | --- |
| G1, first run | 798, 927, 1,269 | 11 to 52 ms |
| G1, second run | 67, 83, 139 | 6 to 28 ms |
| ZGC, default heap | 3,488 (0.2% of tiles timed out), 939 | |
| ZGC, 4 GB pre-touched | 382, 971, 251 | no allocation stall |

The guess was that G1's pauses made the tail and that ZGC would remove it. These runs do not show that: two G1
runs differ by more than the collectors do, so contention for cores dominates. The generator stays on G1 until the
comparison is repeated on an idle machine. G1's pauses are large enough to distort p99.9, which is one reason why
each step reports the generator's lag.

## What failed

The first fixed-body server took each read for one request. At 400,000/s the generator then saw responses that
began in the middle of a body. The server's adaptive receive buffer had evidently shrunk below the size of a
request, so it answered twice; a fixed buffer ended that. The response parser had accepted the surplus bytes as
part of the first body, and now rejects them.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Cluster

The benchmark creates a lake in a temporary directory and starts 3 nodes, each pinned to 4 cores of its
own with `taskset` and given an 8 GiB heap. The generator runs on the remaining cores. With fewer than
2 remaining, nothing is pinned and the output says so. The nodes and the directory are removed on exit.

With a server on loopback, the generator's event loops poll their sockets every 100 µs instead of waiting on them. Over loopback a
server would otherwise pay for waking the generator, which a remote client does not cost it. This
applies to every server, and adds about 0.15 ms to each latency. The generator needs 20 to 30 µs of CPU
for a tile, most of it in the kernel: allow a core for each 30,000 queries/s, plus one.

### Workload

| part | definition |
| --- | --- |
| Schema | [examples/marketplace.sql](../examples/marketplace.sql), 64 shards, random UUID keys, a new seed for each run. |
| History | 6,000,000 orders over 400 days. Their 60,000 sellers follow Zipf(1), so large sellers are dense and the tail is sparse. 95% of a seller's orders are in its main currency, the rest in any of 4. |
| Events | 87,000/s in 50 requests/s, round-robin over the nodes: 86% new orders, 12% amendments, 1% duplicates, 1% versions that are already superseded. |
| Amendments | Two thirds hit the last 200,000 orders and one third any order. 30% price fix, 35% refund, 15% cancellation, 7% move to another seller, 7% move to another day, 6% delete. A refund adds a row to `refunds` in the same request; that row is not counted as an event. |
| Pages | Poisson arrivals from 43,000 sessions, each with its own `min_snapshot`. One seller draws 30% of pages, and the others follow Zipf(1). |
| Requests | A page is 4 to 8 tiles. Each is an HTTP/1.1 request to a random node, over 6,000 keep-alive connections without pipelining. |

| tile | share | days | `group_by` |
| --- | --- | --- | --- |
| seller series | 60% | 30 | `day,currency` |
| seller total | 20% | 1 to 365 | `currency` |
| ten sellers | 4% | 30 | `seller_id,currency` |
| marketplace series | 7.5% | 1 to 90 | `day,currency` |
| marketplace total | 7.5% | 1 to 90 | `currency` |
| top sellers, the first 10 in a random currency | 1% | 1 to 30 | `seller_id` |

80% of ranges end today. The others end on any day that keeps the range within the history.

### Production workload

`--workload production` adds these to the standard workload. It needs `minio` and `openssl` on the `PATH`.

| part | definition |
| --- | --- |
| History | One more order for every seller on every day: 24,000,000 groups or more. It scales with `--sellers` and `--days`; the model computes these groups from the seed instead of storing them. |
| Access | TLS with a P-256 certificate. A tile of one seller carries that seller's token, and other tiles an admin's. |
| Lake | On a MinIO that shares the generator's cores, unless `--lake` names another. |
| Pins | 20, created at equal intervals of the warm-up. Up to 50 tiles a second are read at them: the model checks each tile's first answer, and later ones must equal it. Their latency is reported separately. |

### Search

After a 30 s warm-up, steps of 15 s begin at `--start-rate` and move up or down by a factor that grows
from 1.16 to 2, until the verdict changes. They then bisect to within 4%. That takes 4 steps if the
start rate is within 13% of the result, and at most 14. Events never pause. Between steps, open
pages end and ingest gets up to 15 s to catch up. A step that can no longer pass ends early. A step passes when:

- Page p99 is at most 100 ms. Latency runs from the intended send time to the page's last tile, so it
  includes waiting for a connection. A page with a refused or failed tile is infinitely slow.
- At most 0.1% of tiles are refused (429, 503) or fail (another 5xx, a lost connection, 2 s without a
  free connection, 5 s without a response).
- At least 97% of the event rate is acknowledged, and no request is skipped. A request is skipped while
  10 s of earlier ones (at most 2,000) are not yet acknowledged and visible.
- No sampled answer is too stale to check: more than 20 s older than the newest snapshot seen.

| reported for each step | meaning |
| --- | --- |
| `commits/s` | Distinct snapshot ids in acknowledgements. |
| `cores` | Mean busy cores of the generator and of each node that it started, and all of their CPU time divided by the answered tiles. |
| `any tile` | The latency of all tiles together. |
| `checked` | Answers of that tile type that were compared with the model. |
| `acknowledgement` | From an event request's intended send time to its 200, with retries. |
| `send to visible` | From the same time until the next node answers a query over all sellers at that snapshot. The query is sent after the acknowledgement, so this is an upper bound. |
| `generator lag` | How late the generator started pages. It is part of page latency: if it is large, the generator was the limit. |

### Ingest

`--ingest 350,10000` sends the workload's events in requests of each size for `--duration`, without
tiles. Each of `--writers` sends its next request when the last is acknowledged; by default they hold
about 160,000 events in flight, with 2 to 256 writers. The clock stops when the last commit is visible
in the rollups. The last line is `highest ingest rate: N events/s in requests of 350, ...`.

The largest size is 950,000 events. With its refunds, that is just under the API's 1,000,000 rows.

### Large commits and exports

`--query-rate N --bulk commit,export` continues the load after the held rate, and runs each operation
three times, 2 s apart.

| operation | what is timed |
| --- | --- |
| `commit` | From sending one request of 200,000 events until the next node answers a query over all sellers at its snapshot. |
| `export` | Reading every group of `seller_daily_revenue` as CSV. |

Each line gives the latency of the tiles that ended during the operation or within 100 ms after it.

### Checks

1. Every answer's snapshot is at least its session's token.
2. Each second, up to 100 answers of each seller tile type and 4 of each marketplace type are compared
   with the benchmark's own model of the events, at the snapshot that the answer names. The production workload with over 125,000 sellers compares 10 and 0.5.
3. At the end, every group of both views is read as CSV and compared with the model.
4. `snaproll verify` recomputes the views from the lake. With `--url`, this needs `--lake`. `--skip-verify` omits it.

After a 429, a 5xx or a timeout, an event request goes to the next node with the same
`Idempotency-Key`, for up to 2 minutes. With `--url`, the run therefore survives the loss of a node.
