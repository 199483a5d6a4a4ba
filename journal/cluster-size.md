# Cluster size

The problem: the protocol was tuned on 3 nodes, and several of its costs grew with the square of the cluster.

## Roofline

N members, S of them serving; M merge nodes own buckets, at most 24 with 12 buckets; C commits a second.
A serving node must receive each log entry and each change once. Everything else is overhead.

| cost | least possible | before | now |
| --- | --- | --- | --- |
| Change messages of a serving node, per commit | One for each source | 2M: a fetch and a reply for each owner | One for each source, at most 12; a fetch every 250 ms |
| Change bytes of a serving node | Once | Twice | Once beyond 3 serving nodes |
| Change messages of a merge node, per commit | S/2 | 2S | S/2 to S |
| Log pushes of the leader, per second | C(N-1) | C(N-1) | At most 4,000, because C is at most 4,000/N |
| Heartbeats that a serving follower sends, per second | 10 | 10(N-1) | 10 to the leader and each node that does not serve, 2 to each other one from 10 members on |
| Progress announcements with `--replicas 2`, per second | | 100(N-1) | At most 1,000 |
| Log polls of the cluster, per second | 10 | 10N | N-1, plus 10 when idle |
| Event file reads, per file | 2 | M | M |
| Shard checkpoints | Each written once | The same | The same; every node reads all of them when it starts with `--replicas all` |

## Counts

`ClusterSizeTest` runs production nodes in the simulation at 150 writes a second. Messages are those that a node sends or receives in a second.

| cluster | build | commits/s | mean messages | busiest node | log polls/s |
| --- | --- | --- | --- | --- | --- |
| 3 with every role | before | 163 | 1,632 | 1,777 | 20 |
| | now | 173 | 1,083 | 1,250 | 2 |
| 3 ingest and merge, 4 serve | before | 167 | 1,602 | 2,296 | 60 |
| | now | 166 | 837 | 1,686 | 6 |
| 3 ingest and merge, 32 serve | before | 170 | 2,880 | 11,792 | 340 |
| | without fewer heartbeats | 124 | 1,437 | 5,993 | 34 |
| | now | 124 | 1,012 | 5,994 | 34 |
| 64 with every role | before | 163 | 17,192 | 39,920 | 630 |
| | without fewer heartbeats | 62 | 2,972 | 9,329 | 63 |
| | now | 62 | 1,984 | 9,289 | 63 |

The least loaded node had 1,291 messages with 4 serving nodes and 1,867 with 32; it now has 607 and 600.
Streaming, single sources and pacing were measured only together. At 3 nodes only streaming and the relay apply.

## Decisions

- **A fetch is answered by a series of replies.** A push protocol with credits and acknowledgements was the alternative. Ending a fetch
  after 250 ms or 1 MiB gives the same flow control, and a lost reply shows as a hole, which starts a new fetch.
- **One source only beyond 3 serving nodes.** Reading both replicas hides a slow one for free, and a single source takes up to 0.4 s
  to replace. With 32 serving nodes the second copy doubles the merge nodes' outgoing bytes.
- **The leader proves freshness.** [The first design](commit-log.md#staleness) rejected the leader's word, because a paused node reads old
  messages. Echoing the requester's clock, from a store operation that began after the request arrived, has no such flaw. Without the
  second condition the simulation fails from seed 7 on. On an idle lake a follower's `staleness_ms` now reaches 200 instead of 100.
- **Heartbeats.** The first guess was that 1,260 a second did not matter. With 64 processes on 10 vCPUs the transport threads
  took 5 of them at 7 commits a second. Liveness stays pairwise and only progress goes through the leader, so that its failure does not make every node look dead.
- **The leader names its successor.** A claim races with the leader's appends, and waits for two ticks first.
- **Not done:** fewer bucket owners in a large cluster. It would cut the event file reads, but also the disks for the key index; `--roles` makes that choice.

## Processes on one machine

The guest was too small for a scaling curve: every run saturated its 10 vCPUs. These runs used only the C1 compiler and 9,000 offered events/s, beside a test cluster.

| cluster | build | all ready, s | requests/s of 150 | commits/s | send to visible p50, ms | cores of a serving node |
| --- | --- | --- | --- | --- | --- | --- |
| 3 ingest and merge, 32 serve | before | 20 | 94 | 32 | 258 | 0.20 |
| | now | 20, 18 | 98, 146 | 26, 62 | 176, 69 | 0.18, 0.22 |
| 64 with every role | without fewer heartbeats | 77; 92 after SIGKILL of all, under load | 11 | 7 | 970 | 0.17 |

In the last run with 32 serving nodes, Jackson's decoding was 58% of a serving node's transport threads.

Three nodes with the default compilers took 87,000 events/s in 150 requests/s, with the lake in memory, alternating the builds around "Bound each
node's traffic in large clusters". The commit rate varied with the host's load, so compare at equal rates. The gain is between none and 8%, which is within the noise.

| build | commits/s: cores of the median node, without the compilers |
| --- | --- |
| before | 67: 0.70; 98: 0.83; 132: 0.99 |
| after | 75: 0.76; 110: 0.82; 121: 0.88 |

## Recovery of all nodes

[A long run](long-runs.md) guessed that after a full restart the replay chases the events that ingest accepts meanwhile. It does.
`bench --cores-per-node 2 --query-rate 6000 --drills kill-all,...` restarted 3 nodes at 87,000 offered events/s, alternating four builds. Each cell
has two restarts; a compiler ran on the generator's cores during the first round.

| build | all ready, s | commit gap, s | visibility gap, s | producers' backlog visible, s |
| --- | --- | --- | --- | --- |
| Before | 40.1, 28.6 | 8.5, 6.9 | 28.3, 18.4 | 40.1, 28.6 |
| Restore at normal priority | 29.4, 26.6 | 5.8, 5.3 | 25.8, 19.7 | 29.4, 26.6 |
| `StartupGate` | 13.4, 20.3 | 14.2, 21.4 | 13.9, 21.6 | 22.2, 28.7 |
| Both (kept) | 27.6, 15.8 | 27.7, 16.9 | 28.5, 17.3 | 40.0, 22.6 |

Before, an acknowledged event stayed invisible for up to 20 s. With the gate, commits resume later, but together with visibility.
The priority gained without the gate, and nothing measurable with it.

The first gate opened as soon as one node had its shards, and was no better than none: 46.8 s against 38.4 s. The backlog
then arrived at the pace of that node, and the other two needed 8 and 24 s more.

## Drain

- A drain belongs to a process, not to a node id. A drain that outlives a restart needs a command to undo it, and one more step in every upgrade.
- A drained node keeps its shards. Dropping them would forward its queries to the other nodes until the load balancer has noticed.

## A deposed leader removed healthy members

The history checker found it on real machines. A leader that was cut off from its peers and the lake proposed the removal of every
other member, and `Proposer` sent those to its successor after the partition. Removals now go only into the leader's own entries. The
simulation had no check for it; the new one fails at 2 of 700 seeds without the fix.

## ElasticityTest on 2 cores

The first run on 2 vCPUs of a busy guest, at 5196daf, took 27 minutes and failed two of its three clusters.

- With `--replicas 2`, a node exited with code 1 after SIGTERM. Its drain took the whole 10 s, and its threads did not stop in another
  10 s, probably for their low priority. The checker then ended the run and reported the writes in flight as unresolved.
  It also reported `LOST_WRITE`, because it skipped its final reads: the last answer named snapshot 10238, and 10248 was committed 340 ms after that one.
  The lake had every entry up to 10255, and the files of entries 10225 to 10255 matched their checksums. The code is now 0 once the drain
  has ended, because the remaining work is on derived data. With 3 or more processors, the tests still fail if a thread does not stop in time.
- With six cold nodes, three answers in the first seconds omitted a commit that was over 10 s old. The processors were saturated, which is not the normal
  load of that guarantee. Skipping the cluster on small machines was tried and reverted: it also drops the checks that passed, and hides a weakness. Backpressure
  counts rows, not time, so it did not engage at 2,000 events/s. **This is not fixed**; a limit on the age of the oldest invisible commit is the next thing to try.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Measurements

One run of each cluster with 87,000 events/s and 2,000 checked queries/s offered. The nodes and the clients shared 10 vCPUs of an
AMD EPYC, and a busy disk. During these steps the other nodes refused no query. No answer was wrong, and `verify` was clean.

Each cell has the step's duration, then the longest time without a commit or a newly visible snapshot:

| step | 4 nodes, `--replicas all` | 4 nodes, `--replicas 2` | 2 nodes of each role |
| --- | --- | --- | --- |
| Drain the leader | 14.6 s; 0.18 s | 9.6 s; 0.26 s | 2.1 s; 0.16 s |
| Kill the drained node, until its removal | 11.0 s; 0.31 s | 11.0 s; 0.29 s | 11.0 s; 0.27 s |
| Add a node with an empty disk | 7.9 s; 0.12 s | 6.9 s; 0.15 s | 14.7 s; 0.31 s |
| Restart each node | 8.8 to 10.7 s; 0.09 to 0.64 s | 7.1 to 8.1 s; 0.18 to 0.30 s | 4.6 to 6.8 s; 0.09 to 0.32 s |

Query p99 was 149 and 297 ms during the first two drains, and at most 47 ms in every other step. Before the first step, while cold JVMs took
the full load, 1.5% to 7.4% of the queries were refused.

```sh
bin/test --projects acceptance -Dtest=ElasticityTest -Dsnaproll.elasticity.events=87000 -Dsnaproll.elasticity.queries=2000
```

[The journal](cluster-size.md) counts each node's messages in clusters of up to 64 nodes.
