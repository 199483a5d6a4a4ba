# Reads of partitioned shards

With `--replicas 2`, eight machines had a sixth of the throughput of `all` ([scale.md](scale.md)): three quarters of the seller tiles and every
marketplace tile needed other nodes. The aim was 60% with random routing and 90% when routed by seller. **Both were missed: 54% and 85%.**

## Where popular data comes from

| option | verdict |
| --- | --- |
| Cache the owners' answers for 250 ms | Tiles differ in their ranges, so by estimate most would miss, and every hit is staler. Not built. |
| A log command that names hot sellers, and extra shards with checkpoints | A second kind of stored shard, and a cluster-wide decision about something that only saves time. Not built. |
| Replicate a hot shard everywhere | It serves the one hot seller, but the Zipf head is in all 64 shards. Not built. |
| Slices: each node copies the totals and the sellers that it reads most | Chosen. Nothing is stored and nothing is agreed. |

A slice starts to sum the change feed at the node's snapshot S, and asks the owners for their cells at S. Addition commutes, so the base may arrive
at any time, and neither the apply thread nor a read waits for it. A slice that might have missed a change is dropped. The price is that every node
receives the changes of all shards.

The remaining reads still pass through `CoordinatedRead`. A separate forwarding path would have repeated its hedges, cancellation and memory limits,
and a message costs far more than they do.

## Method

Eight serving machines of 4 vCPUs with 8 GiB heaps, three that ingest and merge, MinIO on tmpfs and nine generators. 600,000 sellers, 760 days,
114M events of history and 87,000 events/s. The machines' traffic passes through a tunnel in user space, which took about a core of each, and the
fastest answered up to four times as many tiles as the slowest. Figures are the nodes' own counts over 5 s of a 7 s step. Steps that most generators
skipped are left out. All 11,600 answers sampled from the second and the last build equalled the model; `verify` was not run.

## Each change by itself

A build with a run-time switch for each change, in three rounds on one warm cluster. `--routing least-requests`; 200,000 queries/s were offered,
or 120,000 without the totals.

| switched off | 1,000 tiles/s | remote reads for each tile |
| --- | --- | --- |
| Nothing | 140, 125, 136 | 0.29 |
| Batches | 124, 109, 130 | 0.29 |
| Slices of sellers | 88, 88 | 0.80 |
| The hedge delay that follows the latency | 38, 51, 57 | 1.2 to 1.6 |
| Slices of totals | 39, 48, 46 | 1.6 |

The smaller changes ran twice at 70,000 queries/s. None is distinguishable from the noise.

| switched off | node CPU for a tile, µs | why it stays |
| --- | --- | --- |
| Nothing | 219, 207 | |
| The owner's JSON, relayed unchanged | 230, 217 | Both steps had a major collection, which explains the difference. It is a candidate for removal. |
| One timer wake-up for many hedges | 216, 220 | The batches use the same timer. |
| Ranking a node's part in the receiving thread | 215, 217 | It moved 0.1 cores out of the scan pool, and 0.06 into the transport. |

## What went wrong on the way

1. **Wrong guess: slices and batches are enough.** The first build answered 53,000 to 57,000 tiles/s, with 1.1 remote reads for each instead of the expected 0.3.
   Under overload every reply took over 20 ms, so every read was hedged, and a hedge of a read that waited for a slice asked six nodes. The delay is
   now five times the mean latency of recent tiles, if that is longer. A failed node sends no replies, so it does not raise the mean. With that, and the
   least busy replica first: 122,000 to 130,000.
2. **An event-loop iteration is too short for a batch.** A peer gets some hundred requests a second. A batch now waits a third of the mean latency, from
   3 to 20 ms. Alternating steps with and without that wait gave 113, 125, 120 against 107, 151, 114; by seller, 158, 150, 111 against 138, 121, 97, in a
   series that was falling anyway. Only the transport's CPU time was lower in every pair, by about a tenth.
3. **Publishing every slice for every snapshot.** With 5,000 slices the apply thread took 0.4 cores, twice as much as with all shards, and fell behind the
   sessions. Slices now share one snapshot id, and only changed ones are visited: 0.26 cores for 4,150. The first suspect had been churn, from read
   counts that halved every 10 s. They now halve every minute, which steadied the number of slices and did not lower the CPU time.
4. **The control failed.** `all` was measured on the first build, just after `replicas --set all`: 225, 218, 252 and 245, with only 260,000 offered, so it
   may be too low. On the last build the same switch took 9 s instead of 39, left less on the heap, and gave 72,000 to 88,000 in the following
   160 s, with about a core of each node in scans. That was not profiled. The percentages use the first figure, although the last build's partitioned
   steps also had 0.3 cores of scans against 0.1 before, and refused up to 0.03% of the tiles below saturation with `least-requests`.

## What is left

A tile takes 136 µs of a machine with `all`, 232 with `least-requests` and 161 by seller, so a remote read costs 180 to 330 µs here, both ends and their tunnels
included. The number of remote reads is at the floor for this much memory:

| tile | share | remote reads for each tile of the mix |
| --- | --- | --- |
| One seller: neither hot, nor local, nor among the first 5,500 of Zipf(1) | 80% x 70% x 75% x 34% | 0.14, and 0.01 by seller |
| Ten sellers, from 2.1 other nodes | 4% | 0.085 |
| Top sellers, from 4.9 other nodes | 1% | 0.05 |

90% by seller needs about 0.08. Not tried: owners in fixed pairs, so that a fan-out asks three nodes; and one node for each ranking, whose cache all
others would share.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### How a node answers

| query | path |
| --- | --- |
| A seller in the node's own shards | Local. |
| Marketplace totals, and a seller that the node reads often | Local, from a *slice*: a copy of those groups, which the node updates with every commit. So a hot seller's reads do not reach its owners. |
| Another seller | One owner returns the finished JSON. The requests of one event-loop iteration share a message; under overload, those of up to 20 ms. |
| Several sellers | Shards and slices locally; the rest from its owners, at the same snapshot. |
| Top sellers and other scans | One replica of every shard. Callers share the answer for 250 ms. |

A node loads a slice within a second of its fourth recent read, and keeps the most frequently read ones in a thirtieth of its heap, at most 8,192.
`snaproll_rollup_slices` and `snaproll_remote_reads_total` show the effect. These reads always go to the owners:

- those at a pin, a tag or another snapshot more than 64 commits old, exports, and lists of over 100 sellers;
- those of a seller, or of totals, that would take over a third of that memory;
- all reads of a node without shards, which exists only with more serving nodes than `--shards` times `--replicas`.

Every serving node receives the changes of all shards, so partitioning saves no network traffic.

## Alternating runs

A route now covers its shards greedily, with the fewest nodes. It was measured only together with a smaller data set, so its own gain is unknown.

Eight machines of 2 vCPUs, 60,000 sellers, 43,500 events/s and two generators of 4 vCPUs. `replicas --set` switched one cluster back and forth. A figure is the nodes' count over 6 s of overload, in 1,000 tiles/s.

| round | `all`, least requests | 2, random | 2, by seller |
| --- | --- | --- | --- |
| 1 | 75 | 30 (40%) | 48 (64%) |
| 2 | 74 | 49 (66%) | 65 (87%) |
| 3 | 91 | 45 (49%) | 68 (75%) |
| Remote reads for each tile | 0 | 0.22 to 0.26 | 0.10 |

**Both goals are still missed.** All 4,353 sampled answers equalled the model. The JVMs were 2 to 5 minutes old, and C2 still had 12% of one node's samples in the last round; `http` had 32%, and `apply` and `cluster-io` 15% each.
The slowest machine answered a half to a ninth of what the fastest did. `all` with least requests avoids it, whereas its shards have only one other owner.

Machines of 1 vCPU were tried first and given up: three minutes after their start they answered about 1,500 tiles/s each.
