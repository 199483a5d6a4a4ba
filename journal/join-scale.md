# Joins and backfills on 4 to 16 machines

**Questions.** One machine of 32 cores holds at most five nodes of 4 cores beside the generator and the store, and they share a disk and a loopback interface. So it cannot say:

1. Whether the events/s of the normalized workload, with a hot seller, keep 80% of linear from 4 to 16 machines. Every merge node reads every event file, and each stage waits for the slowest bucket of the one before.
2. Whether the backfill of a new view does.
3. Whether both survive a power loss, which drops unsynced writes, and a destroyed machine.

The smallest cluster that answers them has 16 machines of 4 cores, and one each for the store, the shards and the generator.

**Answers.** No; no; and yes, but slowly.

## Method

Machines of 4 vCPUs ingest and merge, with 12 buckets on 4 machines and 48 on 16. One MinIO, one serving node and one generator have 8 vCPUs each.

```sh
bin/snaproll bench --workload normalized --hot-seller --url SERVER --ingest-url MERGERS --skip-verify \
  --events-only search --history-events 2000000 --request-rate $((17 * MACHINES)) --warm-up 30s --duration 10s
```

The same lake then got two views by status, day and currency, one of the orders and one that joins their items, and a `rebuild`. Cluster A had steps of 15 s, except in its last run.
The final code ran with `-Xms8g -XX:+AlwaysPreTouch`, and on 16 machines with a warm-up of 40 s.

## Every run

| cluster | code | machines | store; its vCPUs that the host took | events/s | million events | view of one table, s | join, s | rebuild, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | Before | 4 | Disk; 1 to 2 | 302,154 | 31 | 5.4 | 31.0 | |
| A | Before | 16 | tmpfs; 3 | 187,000 acknowledged of 500,000, after 14 s; stopped | | | | |
| A | With change 1 | 16 | tmpfs; 3 to 5 | 463,999 | 67 | 6.6 | 44.7, with a full store | |
| A | With changes 1 to 4 | 16 | tmpfs; 4 | 730,336 | About 57 | 5.3 | 18.3 | |
| B | 6b4401c6 | 4 | tmpfs; 3 | 366,896 | 25 | 5.9 | 24.3 | 66 |
| B | 6b4401c6 | 16 | tmpfs; 3 to 5 | 316,697 | 49 | 8.6 | 27.4 | |
| B | b5ae1fca, final | 4 | A loop device in memory; 2 | 270,344 | 21 | 5.8 | 20.8 | 59 |
| B | b5ae1fca, final | 16 | tmpfs on another machine; 0 | 567,099 | 55 | 7.5 | 25.4 | 111, with one more join |

The final state equalled the model in every search that ended. `verify` found the new views equal, except after the run of 730,336, where it was not run. Almost every warm-up was an overload, since the nodes were still compiling.

## Changes

| | problem | change | gain |
| --- | --- | --- | --- |
| 1 | A writer sent copies of its event files to at most 7 merge nodes. With 16, each fetched each file: about 4,000 requests a second at five commits. | The limit is 128 MiB a second. | From 0.8 commits a second to 464,000 events/s |
| 2 | Both replicas wrote the whole change log, a third of the lake. | Each announces its segments, and the other leaves those snapshots out. They flush half an interval apart. | 2 to 4 together: from 464,000 to 730,000, with steps of 10 s for 15. They were not measured apart. |
| 3 | A subscription that had waited 0.5 s listed the change log of each of up to 144 buckets, so a slow stage overloaded the store. | It does not while all owners are live and still lack that snapshot. | |
| 4 | Overlays and caches were divided among all 144 buckets, of which a node has 18. | They follow twice the node's share. | |

For change 2 I rejected a second replica that never writes the log: its index would get ahead of the log, and a restart of all nodes could rewind it. With announcements nobody waits, and a lost one costs a duplicate.
The first version wrote nothing if the other's segment ended later. The simulation requires a segment that ends at each checkpoint, so a flush always writes its last snapshot.

## What limits 16 machines

No run filled the merge nodes: at 450,000 to 620,000 events/s, most that I sampled had 1 to 2.5 of their 4 vCPUs idle.

| a typical merge node at about 500,000 events/s | vCPUs |
| --- | --- |
| Buckets | 0.5 to 1.0 |
| The network's tunnel | 0.3 to 0.4 |
| Coordinator and sockets | 0.25 to 0.45 |
| Flushes and compactions | 0.1 to 0.2 |

- **The slowest machine.** The host took up to 5 of the store's 8 vCPUs, and in B's worst run 1.6 of one merge node's 4, which then had none idle. Each machine gets 6% of the requests, so one slow one decides the p99.
- **Snapshots are not combined.** 16 machines made 10 to 16 a second instead of 5, also with an idle store. Probably their proposals arrive over more than the leader's wait of 50 ms; I did not trace it.
- **A node that falls behind reads whole segments** of every earlier bucket, of which it needs an eighth. One received 100 MB/s instead of 25.
- **A backfill takes about as many steps on any cluster**: 100 to 160 for the join, and 50 to 60 for one table. At these sizes most of the latter's time is the growth of the steps, so a lake of 500 million events may scale better. The store had room for 70 million.
- One thread packs all events. It was not the limit in these short runs.

**Wrong guess.** I took the store's stolen time for first touches of its tmpfs. It remained with a file that had been written in advance, and vanished on another machine.

## Faults

| during | fault | result |
| --- | --- | --- |
| 300,000 events/s, 6b4401c6 | A merge machine that took no requests is destroyed | The visible snapshot advanced in every second. |
| The same run, 26 s later | The other 15 lose power | The views advanced again after 27 s. The slowest requests took 40 s with their retries. All 3,706,690 groups equalled the model. |
| A join's backfill, change 1 | All 16 lose power, and one is destroyed | The views stood still for 88 s, beside a store that had just been full. The backfill took 156 s; `verify` found four views equal. |
| The same at 39%, final code | The same | The backfill took 170 s instead of 25; `verify` found four views equal. |

**Open.** In the last run the nodes needed over 10 s to start. The serving node, as leader, removed all of them, and the first to return was given nearly all buckets, which it began to download.

## 2,000,000 sellers

`bench --workload normalized --sellers 2000000 --query-rate 20000 --duration 60s`, on three machines of 4 vCPUs with all roles and one MinIO, at 6b4401c6:

| generator | heaps | warm-up | page p99, ms | visible p99, ms | final state |
| --- | --- | --- | --- | --- | --- |
| 4 vCPUs, lagging by 60 ms at p99 | Default | 60 s | 775 | 2,372 | Stopped before its check |
| 8 vCPUs | Touched first | 120 s | 41 | 638 | All 10,025,769 groups equal |

No tile failed in either step.
