# Readers and relays

The problem: with 61 serving nodes release 1 made 10 to 18 commits a second, and one starved reader cut them to 8. Each reader cost a commit a push, a change
stream, 0.25 ms of spacing and a vote on the pace of ingest, and polled the store every second.

## Roofline

The core must send each entry and change once to each region, and each reader must receive them once. Everything else should be constant.

`ClusterSizeTest`, with 3 nodes that ingest and merge, at 150 writes a second:

| readers | commits/s | messages/s of the busiest node of the core | log polls/s |
| --- | --- | --- | --- |
| 4, release 1 | 166 | 1,686 | 6 |
| 32, release 1 | 124 | 5,994 | 34 |
| 4 | 163 | 910 | 2 |
| 32 | 176 | 717 | 3 |

Release 1's column is its busiest node of any kind. That is now a relay, with 3,811. The parts were measured only together.

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

- **Readers stay members.** A separate registry would need its own status, drain and placement. A join costs one entry, and no commit afterwards.
- **Each reader chooses its upstream.** An assignment by the leader would take a failure detection and a commit, and fail with the leader. Candidates have lower node ids, so
  different views form no cycle. The search adds one candidate in 0.5 s, and a deep reader waits 1 s before it uses the core, or a healed region would open 68 streams.
- **Evidence of freshness is translated, not requested again.** If each hop waited for an observation after the request, it would add 100 ms. A relay
  instead forwards each observation at once, on the requester's clock: the send time of an earlier request plus 80% of the time since that arrived.
- **A relay's tail proves no gap.** It may start after the end of the change log, so a miss in the lake sends the reader to a merge node before any regeneration.
- **A fetch across regions is renewed.** Ending it every 250 ms would idle the stream for a round trip each time.
- **Readers share their optional store reads.** Together they poll the log 4 times a second, and refresh checkpoints as often as 4 nodes would. The price is a longer restart.

## What still grows with the readers

- A heartbeat on a tree edge has a report of about 40 bytes for each member, and admission scans those reports.
- Each process renewed its sentinel every second. A longer interval would weaken the check for clones, and so did [sharing one](store-identity.md#announced-sentinels).
- Restores, evictions and catch-ups read the lake. With one MinIO process, 68 starts at once gave 17 and 27 commits/s in two windows of 30 s, and the next 68, 80 ms away, 11, 11 and 30.
  Relays could serve segments too.
- With partitioned shards, serving nodes exchange heartbeats pairwise.

## Real machines

[Machines](#machines) has the set-up. Three builds ran:

| build | steps |
| --- | --- |
| "Bound what all readers together fetch from the store in the background", before the work on partitioned shards | Pages on 64, 32 and 4 machines; 200 nodes at 50 requests/s; slow readers |
| "Record no publications while the cluster is too small for stable snapshots" | 199 nodes at 100 requests/s; HTTP/1.1 on 4; the collapse below; the history checker |
| "Keep forwarded reads off the relays" | HTTP/1.1 on 32 |

Page p99 in ms, as pages:

| tiles/s for each machine | 4 machines | 32 machines |
| --- | --- | --- |
| 30,000 | 9, 11, 9 | 18, 20, 22 |
| 40,000 | 21, 12, 10 | 26, 23, 26 |
| 50,000 | 24, 36, 26 | 39, 44, 33 |

The staircase was too low to find either limit, and the benchmark's own rate overstates an overloaded step, so there is no share of linear for pages. Four other machines
later answered 42,000 to 46,000 pages a second under overload, and had p99 895, 94 and 478 ms at 60,000 tiles/s each.

### A collapse near saturation

**Wrong guess: a lagging reader should forward to a node that it has contact with.** Those are its relays. Each of three sampled nodes forwarded 530,000 to 790,000 reads in five minutes. On the four relays `remote-read` took 0.1 to 0.2 cores, and the transport 0.3 to 0.5.
The feed fell behind, and more reads were forwarded. Now relays are the last choice, and a reader behind one waits 200 ms instead of 20. The two were measured together, and with a rewrite of the ranking of replicas.

| 32 machines, HTTP/1.1 | before | after |
| --- | --- | --- |
| 640,000 tiles/s offered | 450,000 to 581,000 answered; 80,000 to 373,000 refused in a step | All answered, page p99 0.8 s (one step) |
| 1,600,000 offered, by the nodes' counters | 293,000, 360,000, 762,000; 93,000 to 251,000 refused in a step | 697,000, 701,000, 728,000; none refused |

Pages collapsed too in that build, and were not measured again after the fix.

### Why HTTP/1.1 stays at 72% of linear

The goals were 90% under overload and 85% at page p99 <= 100 ms; the results are 72% and 62%. Under overload three sampled nodes had 0.6 to 1.1 of their 4 vCPUs idle, with `http` at 1.0, `apply` at 0.14 to 0.24 and
`cluster-io` at 0.03, or 0.15 on a relay. The four machines that gave 121,000 alone are the relays of the 32, and gave 60,000 to 73,000 there. That explains a fifth of the shortfall.
The rest was not isolated. The larger run had 2.1 generators for each machine instead of 3, their median lag was 19 ms instead of 3, and the control did not run over HTTP/1.1. The four steps before the reported ones, on nodes that had just started, had page p99 131 to 1,558 ms.

The generators' own logs of those steps, read later, show that they do not set the limit. In the 32-machine steps at 400,000 tiles/s that passed, one or two of 67 had a page p99 over 100 ms, except in one step at the limit. In the three that failed,
55 to 67 did, and the best had 92, 103 and 578 ms. At 560,000 the median was 98 ms, and 89 among those that lagged under 10 ms; at 640,000 the best had 188.
So the limit is about 560,000 against 80,000 to 100,000, or 70% to 88%, and the 62% comes from stalls that all generators saw. Their cause, and the share of unequal machines, are still unknown:
the serving nodes' records were not kept, and there was no control. Handing reads to idle peers was not built, because a forwarded read [costs more](partitioned-reads.md#what-is-left) than a local one.

### Spoiled runs

- `bench report` found wrong answers. The previous run's `events` process had retried 35 requests into the new lake at the same addresses. With those added to the model, all 11,040 samples were equal.
- `verify` of that lake got 503, because its merge nodes had been stopped, so the pinned snapshot never became visible.
- The first history run, with 200 readers and a real partition, was stopped before its verdict. The second paused the region instead, and only that region was 80 ms from the core. It found a 500:
  the order of replicas read a peer's liveness during the sort, which `TimSort` detects from 32 elements on. Ranks are now computed first. That run had commit gaps of 2.5 s without a fault and 5 to 6 s with one, and query p99 of 6 to 8 s throughout,
  so its timings say little; the cause was not found.
- Two windows with 200 nodes had an acknowledgement p99 of 1.6 and 2.9 s. The cause was not found.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Machines

The machines are AMD EPYC guests with 4 GiB for each vCPU, on shared hosts. Under overload the fastest of 32 answered 5 to 8 times as many tiles as the slowest. All traffic
passes through a tunnel in user space, with a round trip of about 2 ms, and a saturated node gets under half of its machine. Expect more from each core on a real network.

The lake is in one MinIO process on tmpfs, with 8 vCPUs. Three machines of 4 vCPUs ingest and merge the standard workload's 87,000 events/s. Generators have 2 vCPUs.
Nodes use mutual TLS. Tiles use plain HTTP, with a token for each seller, and their mean body has 2,760 bytes.

```sh
bin/snaproll init --lake s3://lakes/a --schema examples/marketplace.sql --replaced-file-grace 1m
JAVA_OPTS='-Xms4400m -Xmx4400m -XX:+AlwaysPreTouch' bin/snaproll node --lake s3://lakes/a --node-id "$HOSTNAME" \
  --data-dir data --port 8400 --host 0.0.0.0 --secret-file secret --region east --roles serve    # or ingest,merge
bin/snaproll bench events $COMMON --ingest-url "$INGEST" --history-events 6000000 --output events.gz
bin/snaproll bench tiles $COMMON --generators 128 --start-at "$TIME" --duration 7s --connections 32768 --protocol pages \
  --query-rate 400000,1200000,2000000 --routing least-requests --secret-file secret --output "$HOSTNAME.gz"
```

### From 4 to 64 serving machines

Serving machines have 4 vCPUs, and each row has three steps of 7 s. Lag is the p99 by which one generator sent late. The control is `bench fixed-body` with
2,300 bytes a tile, on the same machines. All 11,040 sampled answers of this table and the next section equalled the model; `verify` did not complete on that lake.

| machines | tiles/s, as pages | page p99, ms | control's page p99, ms | generators | lag of the median generator, ms | of the worst, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 200,000 | 24 to 36 | 10 (one step) | 12 | 1.1 to 1.4 | 4 |
| 32 | 1,600,000 | 33 to 44 | 14 and 15 | 96 | 1.2 to 1.3 | 11 to 20 |
| 64 | 2,000,000 | 31 to 36 | | 128 | 1.3 to 1.5 | 7 to 20 |
| 64 | 2,400,000 | 32 to 38 | | 128 | 1.3 to 1.6 | 14 to 22 |
| 64 | 2,800,000 (two steps) | 39 and 42 | | 128 | 1.8 | 22 and 50 |

One of these steps had 16 refused tiles. At 94,000 tiles/s for each machine, both 4 and 32 machines were overloaded.

With one HTTP/1.1 request for each tile, a page waits for the slowest of up to 8 machines. These steps had 100 event requests a second. The 32 nodes
ran a slightly later build, and had started only one to three minutes earlier. All 14,230 sampled answers of these two lakes equalled the model.

| HTTP/1.1 | 4 machines | 32 machines | share of linear |
| --- | --- | --- | --- |
| Tiles/s under overload, by the nodes' counters | 111,000 to 128,000 | 697,000 to 728,000 | 72% |
| Tiles/s with page p99 <= 100 ms in three steps | 80,000 | 400,000 | 62% |
| The highest single step that passed | 100,000 | 480,000 | 60% |
| Lag of the worst generator in the three steps, ms | 15 to 26 | 34 to 41 | |

Each serving node applies every change, which takes 0.1 to 0.25 cores. A [relay](../docs/design/rollup.md#readers-and-relays) with 8 readers also sends 13 MB/s, for about 0.1 cores.

### 200 serving nodes in three regions

64 readers are beside the core and the lake, and 68 of 2 vCPUs are in each of two other regions, all 80 ms apart. The core sends three streams. A cell covers windows of 30 s.

| event requests/s | serving nodes | windows | commits/s | acknowledgement p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 50 | 4 | 6 | 45 to 50 | 28 to 33, median 32 | 65 to 258 |
| 50 | 200 | 11 | 44 to 49 | 33 to 51, median 39 | 105 to 298, and once 1,610 |
| 100 | 4 | 7 | 85 to 96 | 29 to 31, median 30 | 66 to 219 |
| 100 | 199 | 3 | 77 to 91 | 28 to 40, median 34 | 103, 114 and 2,898 |

With 60,000 tiles/s spread over the regions, page p99 was 17 to 22 ms.

| `staleness_ms`, p50 and p99 | without `min_snapshot` | with an old one, at the [stable snapshot](../docs/design/query.md#reads-at-one-snapshot) |
| --- | --- | --- |
| Beside the core | 96 and 225 | 196 and 274 |
| 80 ms away, the worse region | 189 and 295 | 280 and 392 |

Readers still share the object store with the commits. Each makes about five requests a second for the [check of its store](../docs/operations.md#copies-of-a-lake),
and restores from the lake. With 200, MinIO used 2.5 to 4 cores instead of 1.5 to 1.9. **Start readers a few at a time on a store that does not scale:** when 68 empty
ones started at once, commits fell to 11 to 27 a second for a minute, with acknowledgement p99 up to 1.1 s. The event rate held.

### Failures

A slow reader was paused for 97% of 28 s. Each fault ran once.

| fault | result |
| --- | --- |
| One reader of 200 is slow | Unready after 1.7 s, and ready 2 s after the end. 49 commits/s; acknowledgement p50 35 ms, p99 110 ms. |
| The first relay of a region is slow | Unready after 1.0 s, and replaced. 46 commits/s; acknowledgement p50 46 ms, p99 173 ms. `staleness_ms` behind it reached 732. |
| Two relays are killed | The other 198 readers were ready when checked, and the core still sent three streams. |
| A region is cut off for 20 s | Its 68 readers were ready within 10 s of its return. |
| A region is paused for 20 s | Ready 18 s after its return. While it caught up from the lake, the other regions were up to 3.3 s stale. |

The [history checker](../docs/testing.md) read from 27 of 178 readers while two relays were killed, a region was paused and the leader was killed. None of its 365,022 tiles was wrong,
no write was lost, and `verify` was clean. The run failed for one response with status 500. Its cause is fixed, but the run was not repeated.

### Ten times the standard size

Add `--sellers 600000 --days 760` to `COMMON`, and give `events` `--history-events 114000000 --event-rate 174000 --request-rate 100`. That history has as many
orders for each seller and day as the standard one, and makes 39M groups. Release 1 ran it on eight serving and four ingest and merge machines of 8 vCPUs, in steps of 17 s.

| at 200,000 queries/s and 174,000 events/s | result |
| --- | --- |
| Page p99 | 26 to 36 ms, with no tile refused or failed |
| Send to visible | p50 57 to 67 ms, p99 0.4 to 0.8 s |
| Busy cores of a serving node; of an ingest node | 2.0 to 2.9; 0.9 to 1.1 |
| Rollups on each node | 1.8 to 2.1 GB |
| `verify` | Clean in 111 s |

#### Dense history

With `--workload production` and `--history-events 6000000`, every seller has an order on every day: over 456M groups. Three serving machines have 4 vCPUs, 16 GiB and `-Xmx6g`;
four ingest and merge machines have 8 vCPUs, and MinIO spans four of 4. Tiles use TLS, and 20 pins are read. In one run, all 3,236 sampled answers equalled
the model and 23,941 reads at pins were unchanged; the final state was not compared.

| measure | result |
| --- | --- |
| Loading 462M events | 35 minutes |
| Rollups on each node | At most 1.8 GB of heap when sampled, and 9.6 GB of [segments](rollup-storage.md) in 11 to 15 GB of disk |
| Ingest | 174,000 events/s for 10 minutes; send to visible p99 1.5 s at 3,000 queries/s |
| Tiles at 3,000 queries/s, two steps | Top 10: p50 0.4 s, p99 2.4 s. All others: p99 15 to 21 ms. Page p99 0.9 s. |
| Tiles at 6,000 to 12,000 queries/s | 0.5% to 1.7% are refused or time out. 200,000 was not tried. |
| A restart with the disk, six times | A current answer after 14 to 33 s; ready after 23 to 35 s |
| A start with an empty disk | A current answer after 29 s; ready after 34 s. Of 12 reads while it downloaded, 3 took over 5 s. |
| The first read of a tag, on that node without load | 0.1 s for a seller or the marketplace; 0.4 s for a top 10 |

Rankings are the limit at this size, because they read every block of their days from the segments. [Capacity](../docs/operations.md#sizing) sizes the key index.

### The history checker again

Both runs had 3 ingest and merge nodes, two regions without a delay, and 8,700 events/s. The relays were killed, a region was paused for 20 s, and a node of the core was killed. Neither had a violation, and `verify` was clean.

| run | tiles checked | remark |
| --- | --- | --- |
| 16 readers, two on each of 8 machines of 2 vCPUs | 213,358 | The leader had changed 6 s before the kill, which therefore hit a follower. The cold readers were overloaded: after the relays' kill, 8.7% of the others' reads were refused, and the last node was ready after 89 s. |
| 5 readers, all processes on one busy machine | 308,902 | The leader was killed; commits paused for 4.4 s. |
