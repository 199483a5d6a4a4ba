# Cold keys in the lake

## The problem

After 540 days a merge node holds about 3.3 TB of index, and replacing it takes about 85 minutes
([extrapolated](../docs/operations.md#sizing)). The lake already has the same runs, as checkpoints. Could a node keep only a small part of them?

## Design

A large run that a checkpoint holds is deleted from the disk, except for its directory, which is the first 4% of the object.

- **Lookup.** The filters stay in memory, so a new key still needs no read. A match is one ranged GET of a block, which has its own checksum.
- **Latency.** Runs are immutable, so a snapshot's cold lookups can start when its events are read, and overlap with those of other snapshots. The
  merge then prefers a value from the overlay or a local run. A run that turns cold meanwhile stays local until those lookups have ended.
- **Recovery** downloads the directories and the small runs. Blocks could follow in the background.
- **Expiry** must spare each run that any replica reads, not only those of the newest two checkpoints. That needs a lease in the log.
- **Compaction** of cold runs streams from the lake to the lake, on one replica. The other adopts the result.

## Prototype

"Prototype lookups in runs that are only in the lake" adds `ColdKeysPrototype`, and "Remove the prototype of cold keys in the lake" removes it.
It implements the lookup and the download, not expiry or compaction. It stores 10 real runs of 2M keys, which is the number of large runs in a bucket at full
history. Then it looks up 50 steps a second in an open loop, with 12% uniformly old amendments, and checks every value. Each store operation has 15 to 70 ms added.
The client and MinIO shared 6 cores, and the objects were on tmpfs. Each run took 10 s, and had 40 keys in a block.

| store | events/s | GETs an event | client CPU for a GET | step p50 | step p99 |
| --- | --- | --- | --- | --- | --- |
| Directory, two runs | 17,400 | 0.18 | 160 to 190 µs | 91 ms | 141 to 150 ms |
| Directory, three runs | 87,000 | 0.18 | 112 µs | 125 ms | 174 to 179 ms |
| MinIO, one run with a cold JVM | 5,000 | 0.18 | 2,900 µs | 77 ms | 153 ms |
| MinIO, three runs | 17,400 | 0.18 | 750 to 1,020 µs | Overloaded: 4.4 to 7.5 s | 9 to 12 s |

| download from MinIO, three times | bytes | ms |
| --- | --- | --- |
| Whole runs, checked | 754 MB | 1,111; 638; 658 |
| Directories, checked | 32 MB | 232; 84; 81 |

A third of the GETs are false positives. With 48 keys in a block, only 4 runs already gave 0.17 GETs an event. A step waits for its slowest key, and some key
of nearly every step has a false positive before its match, so a step takes two round trips, not the one that I expected. Fetching all matches at once would avoid that.

## Cost (calculated)

For 540 days and two replicas, at $0.0004 for 1,000 GETs, and an assumed $0.08 for a GB-month of SSD:

| | all keys on disk | cold keys in the lake | no local filters either |
| --- | --- | --- | --- |
| Disks | 56 TB: $4,500 a month | About 3 TB: $240 | Under 1 TB |
| GETs at 17,400 events/s | None | 6,100 a second: $6,400 a month | 10 an event: $360,000 |
| Memory for filters | 2.2 TB | 2.2 TB | Little |
| CPU for reads at 87,000 events/s | Under 1 core | About 23 cores, at 750 µs | |
| Added to send to visible | Under 1 ms | About 125 ms | |
| Download to replace a machine | 3.3 TB: 85 minutes | About 0.15 TB: 4 minutes | Seconds |

## Decision

Keys stay on the disk. With uniformly old amendments the requests cost more than the disks that they replace, the machines stay because their
memory does, and the added latency alone exceeds the goal of 100 ms. If only a third of amendments are old, the requests cost about $3,500.

The gain is recovery, so the part worth building is a lazy restore: load the directories, read blocks from the lake while the runs download, then stop.
A replaced machine would merge after 4 minutes instead of 85, for under $1 of requests at the average rate. It matters only when both replicas of a bucket
are lost, since one is enough to continue.
