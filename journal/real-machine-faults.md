# Faults on real machines

## Problem

The history checker had only run on one machine. There a partition is a proxy that stalls bytes, the lake is always reachable
unless it fails at once, all nodes share a clock, and a killed process keeps its page cache.

## Telling the checker about faults

Only the check of visibility depends on when faults are active. The options were reasoned, and one was built.

| option | verdict |
| --- | --- |
| Report gaps, and compare them with the plan by eye | The exit code would not cover the promise. |
| Infer faults from `/health/ready` | A node that is unready for no reason would excuse itself. |
| A file of planned intervals (chosen) | An outage outside it is a violation. Injected faults were within 3 s of their plan, apart from replacing a machine. |

## Method

Virtual machines on AMD EPYC hosts, with round trips of about 2 ms through tunnels that use their own CPUs. On one node, CPU steal
reached a quarter. A power loss kills the processes and drops the unsynced writes of the data volume.

**Object store.** Three nodes with a secret and `-Xmx16g`, MinIO and the checker each had a machine of 8 vCPUs. Retention was
10 s and the grace period 60 s. MinIO never lost power. The checker's one model thread limits the load: at 87,000 events/s, 4,000 reads/s
and 60,000 sellers it fell behind and slowed the clients, and it did so for a few seconds at a time in both runs below.

| run | build | options | checked |
| --- | --- | --- | --- |
| A | "Check the log's boundary with a GET, and read its backlog concurrently" | `--replicas all`; 60,000 events/s, 2,200 reads/s, 20,000 sellers | 30.5M events, 1.6M tiles |
| B | "Test and document access control" | `--replicas 2`; 87,000 events/s, 2,000 reads/s, 5,000 sellers; `-Xms4g -XX:+AlwaysPreTouch` | 45.4M events, 1.4M tiles |

**Directory.** Three nodes and their lake shared one machine of 8 vCPUs, which lost power every 65 s. The checker ran on another, at 30,000 events/s and
1,000 reads/s, and `verify` ran afterwards on the first. Run C had `--replicas all`; run D had `--replicas 2` and maintenance every 2 s.

## Results

No run had a violation, every node ended in the model's state, and `verify` exited 0. No node exited on its own.

Each cell is A / B, from one occurrence each; `*` marks a fault that hit the leader. Refusals are those of the other nodes.

| fault | refused, % | commit gap, s | visibility gap, s | ready, s |
| --- | --- | --- | --- | --- |
| Partition from the peers, 14 s | 0.10 / 0 | 1.0 / 0.8 | 1.0 / 1.3 | 2.8 / 2.6 |
| The same, 5 s | 0.05 / 0* | 0.2 / 0.1 | 0.5 / 0.4 | 0 / 0 |
| The same, 14 s | 0.40* / 0 | 1.4 / 0.6 | 1.4 / 0.7 | 3.5 / 5.5 |
| Partition from the store, 14 s | 0.04 / 0* | 0.7 / 2.8 | 0.8 / 2.7 | 2.0 / 1.9 |
| The same | 0* / 0* | 3.3 / 3.2 | 3.3 / 3.2 | 1.9 / 1.5 |
| Packets from the store lost, 14 s | 0 / 0 | 0.2 / 0.2 | 0.2 / 0.2 | 1.6 / 3.3 |
| Packets to the peers lost, 14 s | 0.32* / 0* | 1.1 / 0.6 | 0.8 / 1.0 | 4.5 / 2.6 |
| Packets from the peers lost, 14 s | 0 / 0 | 0.2 / 0.6 | 0.2 / 1.0 | 3.0 / 4.2 |
| Partition from peers and store, 14 s | 0* / 0.01* | 1.6 / 1.1 | 1.2 / 1.1 | 2.1 / 20.3 |
| 2% loss and 20 to 40 ms delay on every node, 14 s | 0 / 0 | 0.4 / 0.3 | 0.6 / 0.3 | 0.1 / 0 |
| Pause, 14 s, with clocks at +2 h, -2 h and +5 min | 0.01* / 0.12* | 1.1 / 0.8 | 1.1 / 0.9 | 3.4 / 3.9 |
| Power loss of one node, with the same clocks | 0* / 1.32* | 1.1 / 1.1 | 1.1 / 2.7 | 18.8 / 17.3 |
| Store unreachable, 19 s | 0 / 0 | 19.9 / 19.3 | 19.9 / 19.3 | 1.3 / 1.1 |
| Power loss of all nodes | | 10.7 / 13.6 | 15.5 / 18.1 | 15.5 / 24.5 |
| Machine destroyed and replaced | 0.01 / 0 | 1.0 / 1.1 | 1.1 / 1.1 | 22 / 42 from the process's start |

| run | power losses | events | commit gap, s | ready, s |
| --- | --- | --- | --- | --- |
| C | 7 | 12.9M | 6.6 to 9.2 | 14.4 to 23.2 |
| D | 7 | 12.5M | 7.0 to 9.5 | 14.5 to 28.1 |

In D, answers were up to 6.8 s stale for some seconds after the later recoveries, and 4% of the reads between faults were refused; in C, 0.01%.
The limits of [the earlier power loss test](power-loss.md#what-this-does-not-show) apply to C and D too.

## What the runs found

None of these gave a wrong answer.

- **A deposed leader removed the healthy members.** Cut off from its peers and the store, it still believed that it led, and after 10 s
  proposed to remove the others. When the partition healed, the proposals went to the new leader. In a repetition the log had two such removals,
  which left no member, and three joins within 0.4 s. A partition on one machine cannot show this, because the old leader reads of its successor in the lake.
- **A leader that lost only the store stopped commits for 2.8 to 3.3 s**, because it was allowed 3 s without a successful operation. Once in three
  times it then stayed at its last entry until the partition healed. The code suggests a gap in the log, which only the store could fill.
- **Heap growth stalled a surviving node for 4 to 8 s** in A, at each of the first three removals of a member. The first guess, TCP backoff
  after the partition, was wrong: the stall began 3 s after the removal, once before the healing. While the node replayed its new key buckets, up to 4 vCPUs were in the
  kernel and `/metrics` hung. B, with a pre-touched heap, had no such stall, but it also differs in build and replicas.
- **Removing a member made the survivors' answers 1.2 to 3.0 s stale** in five of B's eight removals. In the worst case one survivor's merge stage
  did not advance for 3 s while it opened its new key buckets, although its log was current and its CPUs were not saturated. The cause is not known.

## The repetition after the fixes

The machines, the faults and the load were those of B, and for G those of C. These builds also have the new key index and the schema in the log.

| run | commit | options | checked |
| --- | --- | --- | --- |
| E | db60830 | `--replicas 2` | 43.0M events, 1.4M tiles |
| F | 7387ca7 | `--replicas all`; before the eighth fault, a column and a view over it were added | 43.1M events, 1.4M tiles |
| G | db60830 | A directory, `--replicas 2` | 10.3M events, 0.5M tiles |

No run had a violation, every node ended in the model's state, and no node exited on its own. `verify` exited 0, in F for the new view too, whose
backfill ran through two partitions and a failover. E and F acknowledged about 80,000 events/s, outages included. Their clients
stalled at times without a fault, probably behind the model thread as before, so the gaps are upper bounds: between faults the longest commit gap was 2.4 s in E and 1.6 s in F.

Each cell is E / F.

| fault | refused, % | commit gap, s | visibility gap, s | ready, s |
| --- | --- | --- | --- | --- |
| Partition from the peers, 14 s | 0 / 0* | 1.0 / 0.7 | 1.0 / 0.6 | 1.8 / 0.7 |
| The same, 5 s | 0 / 0* | 0.1 / 0.2 | 0.2 / 0.5 | 0 / 0 |
| The same, 14 s | 0* / 0 | 1.0 / 0.7 | 0.8 / 0.7 | 1.1 / 1.1 |
| Partition from the store, 14 s | 0 / 0* | 0.2 / 2.3 | 0.3 / 2.3 | 2.2 / 1.9 |
| The same | 0* / 0* | 1.7 / 2.1 | 1.5 / 2.1 | 2.7 / 5.9 |
| Packets from the store lost, 14 s | 0 / 0 | 0.7 / 0.3 | 0.8 / 0.4 | 2.2 / 1.6 |
| Packets to the peers lost, 14 s | 0* / 0* | 0.5 / 0.6 | 0.6 / 1.0 | 2.3 / 1.9 |
| Packets from the peers lost, 14 s | 0* / 0* | 1.1 / 0.9 | 1.1 / 0.8 | 2.5 / 0.8 |
| Partition from peers and store, 14 s | 0* / 2.17 | 1.1 / 2.4 | 1.1 / 2.8 | 3.1 / 3.2 |
| 2% loss and 20 to 40 ms delay on every node, 14 s | 0 / 0 | 0.4 / 0.3 | 0.4 / 0.5 | 0.1 / 0.1 |
| Pause, 14 s, with skewed clocks | 0* / 0.02* | 1.2 / 1.1 | 1.2 / 1.0 | 3.6 / 2.4 |
| Power loss of one node, with the same clocks | 0.08* / 2.10* | 1.2 / 2.1 | 1.2 / 3.5 | 20.9 / 19.1 |
| Store unreachable, 19 s | 0 / 0 | 20.1 / 19.2 | 20.1 / 19.1 | 1.5 / 1.3 |
| Power loss of all nodes | | 20.7 / 22.6 | 19.6 / 19.1 | 17.7 / 18.3 |
| Machine destroyed and replaced | 0.02 / 0.02* | 0.6 / 1.2 | 1.0 / 1.4 | 26 / 31 from the process's start |

- **A deposed leader no longer removes healthy members.** After E, the leader was cut off from its peers and the store for 13 s. The log then had
  one removal and one join, both its own.
- **A leader without the store still stops commits, for 1.7 to 2.3 s** instead of 2.8 to 3.3, which fits its timeout of 2 s. All three times the
  old leader then followed its successor, at most 0.7 s stale.
- **The stall at a member's removal remains.** The survivors were 1.4 to 1.7 s stale in three of E's eight removals, and 1.2 to 4.0 s in five of F's eight.
  The two worst, 3.7 and 4.0 s, came after the schema change, the first during its backfill. In that one both survivors had a current log and idle CPUs,
  and their serve stage stood still for 3 s while they opened their new key buckets. The cause is still not known.
- **After a power loss of all nodes, commits resume later**: after 21 to 23 s instead of 11 to 14 on MinIO, and after 15 to 19 s instead of 7 to 9.5 in G.
  These builds restore the shards before they take events. The nodes were ready after 18 s, and 15 to 19 s in G, within the earlier ranges.
- **G refused 6.2% of the reads between faults**, like D and unlike C, although it had the default maintenance interval. In the two recoveries
  that were examined, single nodes fell up to 5.6 s behind in turn for about 20 s after they were ready, and the leadership moved twice. Three cold JVMs shared 8 vCPUs; their CPU use was not recorded.

## Schema changes under faults on one machine

A separate client with its own recompute ran against three processes at 90f10f3, twice with `--replicas all` and twice with `2`. Under amendments, deletes
and stale events on 300,000 keys, it made 176 changes that added columns and created, dropped and replaced views, also during their backfills. Meanwhile 56 faults
killed or paused one node, or killed all, some with empty disks. All 18,299 answers, 4,259 of them at pins, equalled the recompute, and no backfill was stuck.
It found one defect: `verify` reported success, without naming the views that it skipped, at a snapshot before all current views. It now names them and exits 2.
