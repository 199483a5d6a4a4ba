# Long runs

## 45 minutes on 20 vCPUs

Commit b40ee7e, "Record that FileCountTest fails on 2 cores"; seed 203702060, one run; [a table below](#details-and-measurements) has the command. The nodes, the
checker and `wrk` had 20 vCPUs. Builds and tests saturated the other 12, and shared the disk.

Result: 202,514,812 events in 88,544 snapshots; 14,453,989 tiles checked, in 6,036,852 session answers, 1,889,735 at a retained snapshot and 65,530
at a pinned or tagged one; 26.8M unchecked `wrk` tiles. No violation, node exit or ERROR line; equal state on every node; `verify` exited 0.
The 17 faults of all nodes stopped commits for 335 s and answers for 498 s of the 2,722 s. The rates outside them divide by the rest.

| fault | count | time to ready, s | longest commit gap, s | longest visibility gap, s | most refused by the others |
| --- | --- | --- | --- | --- | --- |
| kill | 9 | 7 to 10 | 1.2 | 1.2 | 0 |
| pause | 9 | 0 to 11 | 5.5 | 2.1 | 1.85% |
| partition, both directions | 9 | 0 to 4.7 | 0.9 | 1.0 | 0 |
| partition, inbound | 9 | under 0.2 | 1.0 | 2.2 | 1.58% |
| partition, outbound | 8 | 0 to 7.4 | 3.6 | 3.5 | 0 |
| empty disk | 9 | 8 to 22 | 2.7 | 1.8 | 0 |
| corrupt disk | 9 | 9 to 18 | 1.6 | 1.6 | 0.15% |
| old disk | 9 | 8 to 14 | 3.8 | 3.4 | 0.75% |
| all killed | 8 | 12 to 17 | (down) | (down) | |
| all killed, empty disks | 9 | 12 to 26 | (down) | (down) | |

In 68 of the 71 faults of one node, commits and visibility resumed within 3 s. The other nodes refused no query in 63 and at most 0.1% in 64; their p99
was within 250 ms in 58. Three of the seven with more refusals were in the first 3 minutes. Between faults, 0.084% were refused. Samples every 8 minutes showed
2.5 to 5.6 GB resident per node and at most 70,000 small files. The saved old disks were deleted three times after minute 35, to bound the disk use.

With 6 more vCPUs than in the run below, readiness after the loss of all nodes fell from 18 to 58 s to 12 to 26 s, so that run mostly lacked processors.

## 45 minutes with random faults, after the rewrite of the data path

Commit f527c77, "Remove a failed member although the leadership keeps moving"; seed 877758624, one run, with the same
command. The three nodes, the checker and `wrk` shared 14 vCPUs and one disk; other jobs ran on the machine's other 18 vCPUs.

The checker offered about 8,200 tiles/s, with [dashboard reads](history-checker.md#dashboard-reads), and `wrk` up to 14,000 unchecked
ones in a closed loop. **The run did not sustain the 20,000 tiles/s that were offered.** Averaged over the outages too, the cluster took
77,000 events/s and answered 4,500 checked and 8,400 `wrk` tiles/s.

Result: 210,755,037 events in 85,105 snapshots; 12,381,564 tiles checked in 5,289,817 session answers, 1,579,588 answers at a retained
snapshot and 47,483 at a pinned or tagged one. No violation, node exit or ERROR line; equal state on every node; `verify` exited 0.

| fault | count | time to ready, s | longest commit gap, s | longest visibility gap, s | most refused by the others |
| --- | --- | --- | --- | --- | --- |
| kill | 8 | 12 to 25 | 1.7 | 1.4 | 0.04% |
| pause | 8 | 0 to 23 | 1.9 | 1.9 | 1.55% |
| partition, both directions | 8 | 0 to 6.8 | 1.7 | 1.6 | 0.57% |
| partition, inbound | 7 | under 0.1 | 0.9 | 1.5 | 0.09% |
| partition, outbound | 7 | 0 to 17 | 4.5 | 4.9 | 0.75% |
| empty disk | 7 | 9 to 18 | 1.3 | 1.2 | 0 |
| corrupt disk | 8 | 9 to 31 | 2.2 | 2.1 | 0.67% |
| old disk | 7 | 10 to 20 | 2.1 | 1.8 | 0 |
| all killed | 7 | 18 to 50 | (down) | (down) | |
| all killed, empty disks | 8 | 20 to 58 | (down) | (down) | |

In 59 of the 60 faults of one node, commits and visibility resumed within 3 s. The other nodes refused no query in 49 and at most 0.1%
in 52; their p99 was within 250 ms in 40. Between faults, 0.29% were refused, p99 was 847 ms and the longest gaps were 5.0 s.

| minute | resident MB of each node | log | change log | index | shard checkpoints | small files | other data files | manifest, MB | lake, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 4,105, 2,941, 5,182 | 1,510 | 315 | 201 | 256 | 27,229 | 66 | 1.3 | 3.0 |
| 10 | 3,608, 3,965, 3,310 | 992 | 349 | 175 | 447 | 52,028 | 136 | 2.4 | 6.3 |
| 15 | 5,288, 5,107, 5,029 | 872 | 251 | 191 | 306 | 64,852 | 213 | 3.2 | 9.0 |
| 20 | 4,666, 4,958, down | 1,200 | 357 | 212 | 384 | 64,888 | 251 | 3.5 | 11.0 |
| 26 | 3,006, 3,102, 3,703 | 1,562 | 379 | 217 | 320 | 56,611 | 218 | 3.6 | 12.3 |
| 31 | 3,457, 4,161, 3,232 | 1,167 | 447 | 219 | 256 | 71,267 | 224 | 3.7 | 14.5 |
| 36 | down, 3,710, 4,779 | 285 | 601 | 201 | 276 | 48,132 | 283 | 2.9 | 21.1 |
| 45 | 4,220, 3,847, 4,088 | 275 | 418 | 208 | 292 | 24,897 | 263 | 1.9 | 23.2 |

The highest resident memory in a sample was 7,167 MB. No process lived long enough to show a slow leak. Small files are now deleted
although the nodes keep restarting, an old disk is about as fast as an empty one, and an empty disk no longer stalls commits.

What is weak or unexplained:

- **The last 14 minutes were slower.** The log and small-file counts fell because there were fewer, larger commits. Seven of the nine
  faults with over 0.1% refused or a gap over 3 s were in this period. A sample at minute 39 showed 16% steal time on the guest and a saturated
  checking thread, which delays the clients and inflates their measured gaps. The first merge to level 2, 3.9 GB, ended at minute 33.
  These causes were not separated.
- **After all nodes were killed, readiness took up to 58 s**, against 27 s in the earlier run on 24 vCPUs. In a short run with
  49 s, the shards were restored 34 to 45 s after the start. Ingest acknowledges events meanwhile, so the replay
  probably follows a growing log; this was not confirmed.
- To bound the disk use, the saved old disks were deleted twice after minute 34, so a later old disk could be only seconds old.

### Short runs

One run each, with all ten kinds of fault. None had a violation, a node exit or an ERROR line, and `verify` exited 0. The first three
ran on 10 vCPUs. All but the third offered 87,000 events/s and about 20,000 tiles/s, `wrk` included.

| commit | run | faults | events | checked | one node failed: longest gap, most refused | all killed: ready, s |
| --- | --- | --- | --- | --- | --- | --- |
| 378f854, "Record the design and the measurements of the write path" | 8 minutes, before dashboard reads existed | 14 | 38.0M | 674,000 answers | 2.0 s, 0.02% | 17 to 23 |
| 6927e4b, "Check the fast read paths in the history checker" | 7 minutes | 10 | 33.2M | 1,626,000 tiles | 1.5 s, 0.50% | 37 to 49 |
| 54aa13f, "Test which snapshots are read in the calling thread" | 2 minutes; `--replicas 2 --retention 3s --frequent-maintenance`, 17,400 events/s | 10 | 2.2M | 304,000 tiles | 1.3 s, 0 | 10 to 12 |
| 1da7864, "Run the PostgreSQL reference only on version 18" | 3 minutes; `--max-fault-duration 3s`, 14 vCPUs | 10 | 12.2M | 427,000 tiles | 3.6 s, 5.4% | 18 to 28 |

The last is the only one with "Ignore heartbeats that are meant for an earlier process", which landed during the 45-minute run.
Its worst figures come from its first two faults, on cold JVMs and while the long run's `verify` used the same vCPUs.

## 45 minutes with random faults, before the rewrite

Commit 5e4b8e8, seed 822612577, one run, with `--query-rate 3000` and no dashboard reads. The three nodes, the checker and `wrk` shared
24 vCPUs, with other jobs at a lower priority; each node saw 4 processors but was not pinned.

The checker cannot check 20,000 tiles/s, so it offered 3,000 and `wrk` added the standard mix, about 6,200 tiles/s for each
live node. `wrk` answers were not checked. Its loop reached its round limit after 42 minutes, so the last 3 had only the
checker's reads. Averaged over the outages too, the cluster took 73,000 events/s and answered 13,100 `wrk` and 960 checked tiles/s.

Result: 199,914,482 events, 2,618,131 session answers and 23,529 pinned or tagged answers, no violation, `verify` clean.

| fault | count | time to ready, s | longest commit gap, s |
| --- | --- | --- | --- |
| kill | 7 | 11 to 23 | 2.5 |
| pause | 8 | 0 to 4.6 | 1.3 |
| partition, three kinds | 23 | under 0.1 | 4.3 |
| empty disk | 7 | 9 to 17 | 11.5 |
| corrupt disk | 7 | 11 to 18 | 2.8 |
| old disk | 7 | 13 to 81 | 5.8 |
| all killed | 8 | 18 to 27 | (down) |
| all killed, empty disks | 8 | 15 to 25 | (down) |

In 51 of the 59 faults of one node, commits and visibility resumed within 3 s. The other nodes refused no query in 57 of
them, 0.003% in one and 0.31% in one. Between faults, 0.066% were refused and the longest visibility gap was 12.3 s.

What the run shows to be weak:

- **An old disk is slower than an empty one.** A local index is replayed unless it lags the checkpoint by 10,000 snapshots
  and 5% of the history. That rule counts snapshots, not rows, and chose replays of up to 81 s where a download took 9 to 17.
- **Empty-disk restarts stalled commits**, once for 11.5 s. The likely cause is that the lake and all three data directories
  were on one disk, where a restore's copy delays the log's fsync. This was not confirmed.
- **No small file was deleted.** The grace period of 10 minutes is measured in each process's memory, and every node was
  restarted more often than that; the count reached 97,000. The log now [keeps that time](pack-merging.md).

The run predates the young-collection interval, the refusal of a burst before parsing, and `HistoryAnchor`.
A 5-minute repeat with them, at f1c63dd on the otherwise idle machine, had each of the ten kinds of fault: 25M events, 636,000
answers, no violation, no query refused, and `verify` clean. After a fault of one node the gaps were at most 1.3 s and the others'
p99 at most 96 ms; with all nodes killed the cluster was ready in 9 and 12 s.

## 28 minutes without faults

Commit af2315c, 8 vCPUs, 124,854 snapshots, a grace period of 3 minutes. Resident memory in MB and file counts:

| minute | memory of each node | log | change log | index | shard checkpoints | small files | packs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 1,006, 770, 737 | 1,384 | 144 | 181 | 256 | 25,396 | 22 |
| 10 | 1,221, 957, 1,000 | 1,672 | 144 | 179 | 256 | 51,396 | 74 |
| 16 | 1,548, 1,234, 1,351 | 1,841 | 121 | 172 | 256 | 51,213 | 126 |
| 22 | 1,576, 1,353, 1,411 | 1,744 | 96 | 172 | 256 | 53,566 | 178 |
| 28 | 1,574, 1,352, 1,408 | 2,351 | 96 | 178 | 256 | 55,417 | 234 |

Only the packs keep growing. They were not [merged](pack-merging.md) yet, so the manifest's list grew by thousands of entries
a day. 0.05% of the queries were refused and one visibility gap was
4.3 s; when they happened was not recorded.

## Two other configurations

One run each, with the production code of bf26179, on 8 slow vCPUs: 3 nodes of 2 vCPUs, 3,000 queries/s, 17,400 events/s, 40 s.

| configuration | page p99, ms | acknowledgement p99, ms | send to visible p99, ms |
| --- | --- | --- | --- |
| `--replicas 1` | 40 | 71 | 114 |
| 15 to 70 ms of store latency (10.8 commits/s) | 167 | 317 | 1,005 |

## After the heartbeat fix

The 45-minute run's options ran for 10 minutes at 1da7864, on 18 vCPUs that a benchmark shared for two of them, without `wrk`
(seed 51699535). It had 16 faults, 3 of them to all nodes, 47.7M events and 3.2M checked tiles. There was no violation, and `verify` exited 0.
With one node failed, no gap exceeded 2.7 s, and one partition of the leader had 1.6% of queries refused. With all nodes killed, they were ready
in 24 to 34 s.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Long runs

Both ran on 3 nodes, had no violation, ended with an equal state on every node, and `verify` exited 0.

| run | hardware | result |
| --- | --- | --- |
| `--duration 45m --event-rate 87000 --query-rate 1000 --dashboard-rate 3500 --sellers 60000 --retention 10s --node-java-options=-Xmx8g`, with `wrk` offering up to 15,000 unchecked tiles/s more | 20 vCPUs of an AMD EPYC, clients included | 88 faults, 17 of them to all nodes; 203M events; 14.5M tiles checked. 84,800 events/s and 18,600 tiles/s outside those 17 outages, and 74,400 and 15,200 with them |
| `--duration 28m --faults --retention 3s --event-rate 5000 --query-rate 1000 --node-java-options=-Xmx2g` | 8 vCPUs of an AMD EPYC | 74 commits/s. From minute 16 on: 1.2 to 1.6 GB resident per node, 51,000 to 74,000 small files, and under 3,100 log, manifest and derived files |
