# Long runs

## 45 minutes with random faults

Commit 5e4b8e8, seed 822612577, one run; `docs/testing.md` has the command. The three nodes, the checker and `wrk` shared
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
