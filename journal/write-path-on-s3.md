# The write path on S3: processor time and bursts

The machines are those of [live-traffic-first.md](live-traffic-first.md). Their speed varied by half between runs. Only the drill checked its answers.

## Processor time

At 87,000 events/s, the threads that call S3 took a third of a node's time, and the SDK was still being compiled after a minute.

| change | gain by itself |
| --- | --- |
| Only the SDK's signer and HTTP client for live requests | Java threads' time for GETs 3,001 to 4,500 of 12 KB, alternately on a busy machine: 385, 467 and 748 µs, against 1,272, 1,262 and 1,714. |
| Hedging, which sends from another thread | A cost: without it, the SDK's GET took 1,120, 629 and 1,037 µs. |
| A cache of the newest event files | GETs a second: 67 instead of 100, and on the packing node 71 instead of 206. |
| One identity check for the files of a commit | Up to 33 fewer requests a second on each node (calculated). The request threads took 329 instead of 389 ms/s on three nodes, one run each. |
| Handing a node's own rows to its merge | Not built: their decoding is 1.3% of a profile's samples. The apply thread has 32%, and the merge 18%. |

| three nodes without tiles, one run of 40 s each | release 1 | before | without the shared check | now |
| --- | --- | --- | --- | --- |
| Cores of a node, without the C2 compiler | 0.87 | 1.29 | 1.13 | 1.00 |
| Mean commit, ms | 28 | 33 | 23 | 23 |

So most of what the identity checks, pack verification and rollup segments added is recovered, but a node uses more than in release 1. Nothing changed for a directory.

## Bursts

Four nodes ingested and merged, and two served 20,000 tiles/s of the standard workload, with heaps of 5 GiB. From 174,000 events/s, the offered rate rose to
1,000,000 for 28 s. A cell has the acknowledged rate in 1,000 events/s, and in brackets the send-to-visible p99 of the worst second, in seconds.

| delay added to each store request | none | 15..70 ms | 50..150 ms |
| --- | --- | --- | --- |
| Release 1 | 509 (27), 486 (26), 475 (27) | 448 (32), 459 (32), 529 (30) | |
| [A window of 1 s](visibility-age.md) | 1,000 (1.2) | | 605 (27) |
| With the cache, direct requests and pacing | 999 (1.4) | | |
| With up to 32 groups in flight, 48 read threads and more read-ahead | | | 993 (2.1) |
| With a rate estimate that falls gradually | | 993 (2.7), 1,002 (1.8), 999 (1.6) | |
| With packing postponed | 1,003 (2.0), 846 (19), 817 (18) | 986 (2.2), 1,002 (1.8), 955 (10.5) | 712 (20) |

- With 50..150 ms, 8 groups of 20,000 rows in flight fit the limit of 605,000. Even at 174,000 events/s that build acknowledged almost nothing in every third
  second, probably because one low sample of the apply rate closed the window.
- **The last row is worse, and it is not known why.** Its runs came last. From its third run on, the slowest machine lost 0.4 to 2.0 vCPUs to steal, against at most 0.2 before,
  and in the two slow runs without added delay a GET took 65 to 190 ms instead of 13. The earlier builds were not repeated then, so a regression is not excluded.
- Postponing packing showed no gain. The guess was that packing made its node lag, but that machine lags without it too.
- An acknowledgement waits for the part of the visibility delay beyond 450 ms. In `AdmissionWindowTest`'s model, a read of one's own write then waits under 0.7 s instead of 1.04 s.

## The drill where processors are the limit

`ingest-burst` with two nodes and the generator on one machine of 8 vCPUs. The nodes became 1.1 to 1.8 s stale, both were unready at times, and they refused reads with 503. Three changes followed:

- Where processors are the limit, a window of 1 s is a standing queue. It is now 300 ms plus eight times the fastest recent commit, up to 1 s.
- The files of a large commit are decoded on the merge threads, not on 48 read threads.
- A stale node with one heartbeat 350 ms late took itself for partitioned. It now stays ready while it receives the log and has heard a majority within 1 s.

| runs on six machines | tiles refused | unanswered, % | 1,000 events/s |
| --- | --- | --- | --- |
| Release 1 | 0, 0, 0, 0 | 0, 0, 0.5, 12.1 | 228, 165, 196, 132 |
| Before | 4,237; 6,017; 4,870 | 12.4, 16.0, 23.6 | 193, 168, 236 |
| The window alone | 14, 33 | 10.7, 4.3 | 203, 143 |
| All three | 3; 297; 1,154 | 6.6, 3.3, 2.7 | 196, 265, 108 |

The generator lagged by 1.0 to 4.4 s, so many unanswered tiles are probably its own timeouts. With the generator on three vCPUs of its own, 6,000 tiles/s and a burst to
600,000 events/s, the unanswered share was 0, 0, 0 and 0.16%; one run each of release 1 and of the build before had 0 too. There the new build took 27 and 29% fewer events than those two did on the same machines.

After these runs, the readiness rule was corrected to use the leader's evidence for the log instead of the node's own polls. The bursts on MinIO were not repeated. With 15..70 ms the window stays at 1 s; without added delay it is about 400 ms.
