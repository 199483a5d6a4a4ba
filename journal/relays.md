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
- Each process renews its sentinel every second. A longer interval would weaken the check for clones, so it was left.
- Restores, evictions and catch-ups read the lake. With one MinIO process, 68 starts at once gave 17 and 27 commits/s in two windows of 30 s, and the next 68, 80 ms away, 11, 11 and 30.
  Relays could serve segments too.
- With partitioned shards, serving nodes exchange heartbeats pairwise.

## Real machines

[docs/scale.md](../docs/scale.md) has the set-up. Three builds ran:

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

### Spoiled runs

- `bench report` found wrong answers. The previous run's `events` process had retried 35 requests into the new lake at the same addresses. With those added to the model, all 11,040 samples were equal.
- `verify` of that lake got 503, because its merge nodes had been stopped, so the pinned snapshot never became visible.
- The first history run, with 200 readers and a real partition, was stopped before its verdict. The second paused the region instead, and only that region was 80 ms from the core. It found a 500:
  the order of replicas read a peer's liveness during the sort, which `TimSort` detects from 32 elements on. Ranks are now computed first. That run had commit gaps of 2.5 s without a fault and 5 to 6 s with one, and query p99 of 6 to 8 s throughout,
  so its timings say little; the cause was not found.
- Two windows with 200 nodes had an acknowledgement p99 of 1.6 and 2.9 s. The cause was not found.
