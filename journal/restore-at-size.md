# A restore of 80 to 400 million events

**Found by** an independent tester. At 105M events on MinIO, a node with an empty disk was `restoring` for 162 s and ready after 207 s, with 37 to 71% of its processors idle.
[The leadership moved](leadership-under-overload.md) meanwhile.

## What it waited for

The first three rows come from the code and from scripted scenarios, and the others from the logs and thread times of real machines with 250 to 430M events.

| cause | change |
| --- | --- |
| A shard fetched each table of each segment in a request of its own, on 8 threads. The rest was fetched by evictions, for which the replay waited, and by tiles. | `ChainDownloader` fetches whole segments in 16 concurrent requests of 2 MiB. In an outage the node still fetches only what it reads. |
| Shards and buckets replayed from the checkpoints at the *start* of the download, so the replay grew with the history. | After a long download they fetch the newer checkpoints, for as long as each round takes at most half of the one before. |
| A downloading replica could be its bucket's first owner, and then nobody wrote that bucket's checkpoints. | The first *current* owner writes them. |
| A replica looked up keys in the lake if 4 GiB were missing, if the other replica lagged by 1 s, or on a node that only merges. At 430M, 250 to 400 lookups a second slowed every request to 0.6 s, and commits took 30 to 70 s. The download got 0.1 of 11.3 GB in 40 s. | It waits whenever another replica is ahead (`DownloadWaits`). If that one fails, it skips to the newest checkpoint and merges at once. |
| Downloads were paced only beside 20 live reads a second. A restoring node has fewer, and so has any node once commits are slow. | One read a second suffices. Such a node allows its reads 100 ms of queueing instead of 15, and its window grows by at most a quarter between two of them. |
| A round of checkpoints took all shards at the snapshot of its start, so the oldest was up to two rounds old. A restart read about 2 GB of change log. | Each shard is taken at its newest snapshot, the one with the oldest checkpoint first. |
| Once it served, a node restored its shards twice more, 32 at a time, to copy tables to the heap. Each pass read the change log again, and left no idle processor for 20 s. | The evictor copies the tables of one shard at a time, in place. |

The index downloads now start when the shards are loaded, not when they are current.

## Figures

Three nodes of 4 cores, MinIO and HAProxy on one machine with a load average of 100 to 200; 82M events, 20,000 tiles/s and 87,000 events/s; a fault of 12 s. One run, with the first three changes
and most of the fourth. No tile failed, and the final state equalled the model. **The changes were not measured separately, and release 4 did not run this drill.**

| | leader killed | follower wiped |
| --- | --- | --- |
| Changes of the leader | 1 | 0 |
| Segments downloaded | 61 MB in 0.9 s | 1,526 MB in 3.1 s |
| Shards loaded; replayed, s | 3.8; 10.4 | 4.8; 5.8 |
| Indexes downloaded | 0.3 GB | 4.8 GB in 33 s |
| Current; ready, s from the process's start | 29; 74 | 24; 65 |
| Page p99, ms | 247 | 145 |
| Longest send to visible in the first 15 s | 4.1 s | 2.6 s; 3.9 s beside the download |

The machine's disk, which all processes shared, filled up in both drills. Commits paused for 29 and 14 s around those times, probably because writes are refused below the disk reserve. So the killed node's 74 s say little.
The wiped node was ready within twice its 36 s of downloads. Visibility missed its 3 s.

On real machines with 500M events, with all changes, one of five merge nodes was killed at the peak and stayed away for 2 minutes. One run each; the earlier one had 430M events, and survivors without these changes:

| | before | after |
| --- | --- | --- |
| Changes of the leader | Over 10 | 0 |
| Longest send to visible | 73 s | 19 s; p99 3 to 10 s |
| The survivors' new buckets | | 15 GB in about 100 s, current after about 135 s |
| The empty node's download | 0.1 GB in 40 s | 70 MB/s, at the full event rate and with p99 1.5 to 3.7 s |

**The survivors' downloads still delay the commits.** Reads of that MinIO went from 25 to 150 ms, and appends took 1 to 5 s. Each survivor kept 50 MB/s, far above the smallest window.
The likely cause, which was not confirmed: a node at its smallest window takes the delay that the others cause for its new baseline.

## What failed

- A drill of 2M events on that machine measured only its load: at 8,000 events/s, a commit was visible after 59 s.
- 36 concurrent reads of the change log instead of 12 were withdrawn without a run. They are not paced, and 12 already doubled the latency of the machines' MinIO.

## What remains

- A node is ready only after its whole index has arrived, unless it has the only replica. Before, one with over 4 GiB was ready once it merged.
- A replay reads the buckets' rows for the joins too, because a change log segment has both. Those reads are not paced.
- A run can expire during its download. The bucket then continues from a newer checkpoint.
- The first tile after a restart of all nodes was not measured again.

**Tests.** `EmptyDiskScenarioTest`, and `TransferPacerTest`'s `quietNodeYieldsWhenItsPollsAreDelayed` and `windowGrowsByAQuarterAtMostBetweenTwoLiveReads`.
