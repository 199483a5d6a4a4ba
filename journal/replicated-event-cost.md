# What an event costs on three nodes

**Problem.** At 87,000 normalized events/s, three nodes spend 45 to 52 µs on an event, and one node at its limit 15. The question was how much of the difference is a fixed cost of commits, and how much is repeated work that can go.

**Result.** Almost all of it is replication, and I removed only the second copy of the change log, at most 0.4 µs. One node's rate is unchanged too.

## Where the time goes

One run of `bench --workload normalized --events-only hold --history-events 2000000 --warm-up 40s`, with async-profiler in all nodes for 30 s. Other work took 45% of their cores. The step measured 52.6 µs an event, and its final state equalled the model.

| work | done | % of the samples | largest parts |
| --- | --- | --- | --- |
| Operator buckets | Twice | 26.3 | Lookups 7.4, joins and their flows 7.3, changes of trees 3.7, storing pages 2.5 |
| Applying changes to shards | Three times | 14.5 | Cells 6.8, records and series 3.7, releasing and measuring memory 1.0 |
| JIT compilers | Three times | 11.3 | It ends: 0.05 to 0.2 cores a node after three minutes |
| Collector | | 7.7 | |
| HTTP, parsing and small files | Once | 7.1 | |
| Shard checkpoints | Written once, fetched twice | 6.8 | Merging segments 2.4, writing changes 2.2 |
| Exchange: sockets and the coordinator | Each chunk from both replicas | 6.7 | |
| Flushes and compactions | Twice | 6.3 | Runs 2.1, compactions 2.2, change logs 1.5 |
| Key buckets | Twice | 5.4 | |
| Packing | Once | 1.8 | |
| Decoding and partitioning event files | Three times | 1.5 | |

No method has 2%. One node at 160,000 events/s has the same profile, with 28% in operators, 11% in the apply and 6% in key buckets.

## Options

| option | gain | verdict |
| --- | --- | --- |
| **The replicas take turns in writing the change log** | At most 0.7%, by the profile; not timed | Kept, for [the store's load](join-scale.md) |
| A commit interval of 400 ms | 48.3 to 45.6 µs, in one run side by side at 7.7 and 3.1 snapshots a second | Not kept. The median time to visibility rose from 229 to 408 ms, and an acknowledgement from 134 to 254. |
| A second replica of an operator bucket that stores the first one's pages, and computes only when they are late | An estimated 10%: half of the operators' share, less 3% for sending and storing pages | Not built. A failed or slow replica would delay every view by a timeout, and no comparison would find a replica that computes wrongly. It is the only large item left. |
| An exchange that reads only the local replica where there is one | An estimated 1% | Not built. It halves the bytes but sends as many messages. |
| Shard checkpoints every 30 s, not after a million events | An estimated 3% | Not built. A restart would replay twice as much. |
| One hash for the arrangements of one join key, so that their lookups share cache lines | An estimated 2% | Not built |
| No periodic young collection, and compact object headers, on one node | 16.1 against 16.7 µs, side by side and overloaded | Within the noise |

## Wrong guesses

- I expected a large fixed cost of each commit, because [going from 15 to 5 a second](commit-interval.md) had saved 11 µs. What is left of it is under 3.
- I suspected the decoding of event files on every node. It takes 0.8 µs.
