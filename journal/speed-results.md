# Speed results

Every run behind the published figures, on guests with 32 vCPUs of an AMD EPYC and 125 GiB, newest first. At least
28 GiB were touched first, because these guests supply untouched pages slowly. Unless noted, the sampled answers and the
final state equalled the model, and `verify` was clean.

## All rows of d1f5141

### Standard workload

`bin/snaproll bench --start-rate N`, alternately with release 1, each build with its own generator.

| build, run | tiles/s | node CPU per tile, us | page p99, ms | vCPUs' wait for the host, s | steps in thousands; † failed |
| --- | --- | --- | --- | --- | --- |
| Release 1, 1 | 212,413 | 45.2 | 32 | 35 | 220†, 190, 205, 212 |
| d1f5141, 1 | 336,000 | 31.7 | 32 | 3 | 300, 348†, 324, 336 |
| Release 1, 2 | 266,223 | 37.9 | 68 | 2 | 220, 255, 343†, 299†, 277†, 266, 272† |
| d1f5141, 2 | 363,033 | 29.4 | 68 | 2 | 300, 348, 468†, 408†, 378†, 363, 371† |
| Release 1, 3 | 255,199 | 38.8 | 49 | 4 | 220, 255, 343†, 299†, 277†, 266†, 261† |
| d1f5141, 3 | 289,655 | 35.4 | 42 | 95 | 300†, 259, 279, 290 |

The ratio of the medians is 1.32. **The goals, 400,000 and 1.5, are missed,** and no gain over 4e4ec78 is shown.

### Production workload

`bin/snaproll bench --workload production --protocol P --start-rate N --duration 10s`, with the protocols in turn. `verify` ran only in the first run, and was clean.
The vCPUs waited at most 14 s for the host.

| protocol, run | tiles/s | node CPU per tile, us | page p99, ms | longest pinned read, ms | steps in thousands; † failed |
| --- | --- | --- | --- | --- | --- |
| `http`, 1 | 222,757 | 49.7 | 56 | 126 | 170, 197, 265†, 231†, 214, 223 |
| `http`, 2 | 205,719 | 49.9 | 34 | 184 | 170, 197, 265†, 231†, 214†, 206, 210† |
| `http`, 3 | 222,757 | 48.9 | 77 | 398 | 170, 197, 265†, 231†, 214, 223 |
| `http2`, 1 | 302,400 | 36.6 | 63 | 7,287 | 270, 313†, 292, 302 |
| `http2`, 2 | 421,441 | 26.9 | 70 | 5,386 | 270, 313, 421, 763†, 592†, 507†, 464†, 443†, 432† |
| `http2`, 3 | 353,790 | 31.1 | 40 | 5,353 | 270, 313, 421†, 367†, 340, 354 |
| `pages`, 1 | 494,065 | 20.8 | 39 | 362 | 400, 464, 624†, 544†, 504†, 484, 494 |
| `pages`, 2 | 447,999 | 20.2 | 12 | 580 | 400, 464†, 432, 448 |
| `pages`, 3 | 624,357 | 18.1 | 65 | 202 | 400, 464, 624, 1130†, 877†, 751†, 688†, 656†, 640† |

**All three goals are missed;** HTTP/1.1 has 66% of the standard workload's median. The medians are 25 to 36% above the earlier ones, but those had steps of 15 s and start rates
above their scores, and the builds did not alternate. Part of the difference may therefore be the method. A pinned read took over 5 s in every run of HTTP/2, which is not explained.

### One node, on a busy machine

The server and the generator had 4 vCPUs each, beside test suites during the first two rounds. Steps took 5 s, and `verify` did not run.
The generator was a limit in the first two rows: except against PostgreSQL, its lag had p99 21 to 254 ms in the failed steps. These runs decide no goal, and are not published.

| snaproll; reference | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Standard tiles/s with 17,400 events/s; PostgreSQL | 66,832; 14,655 | 89,654; 12,302 | 115,999; 16,413 |
| Seller series/s; Netty | 105,190; 91,628 | 120,689; 135,172 | 116,814; 125,516 |
| CPU for a seller series, us | 28.5; 25.2 | 24.4; 19.5 | 23.8; 19.6 |
| Events/s in requests of 350, after a warm-up of 10 s; PostgreSQL | 297,892; 56,935 | 355,031; 76,787 | 317,454; 78,279 |

**Ingest was 4.1 to 5.2 times PostgreSQL's, against 7.5 or more for release 1.** Release 1 did not run under these conditions, so a regression is possible but not established.
The latency at 20,000 tiles/s was not measured.

`bin/bench-rollup rankings mixed`, three processes at once on the same machine. Times are ms of CPU for a top 10 at 24M groups.

| snapshot | 1 to 30 days, means | 365 days, means | first query, with compilation |
| --- | --- | --- | --- |
| Newest | 0.07 to 0.12 | 0.19 to 0.43 | 22 to 39 |
| Pin | 1.0 to 1.4 | 1.5 to 1.6 | 10 to 18 |
| Newest, mapped | 0.4 to 0.9 | 1.3 to 5.2 | 53 to 72 |
| A checkpoint's history | 0.6 to 0.7 | 1.8 to 2.2 | 8 to 10 |
| Tag | 0.4 to 0.5 | 1.7 to 2.8 | 2.4 to 2.5 |

## The production workload

`bin/snaproll bench --workload production --protocol P --start-rate N`, with the protocols in turn and the default steps. Run 1 is of af98dd3, and
runs 2 and 3 are of 225fa2d on another guest. `verify` ran only in the first run, and was clean: 42.6M events and 24.4M groups in 17 s.
In that run the vCPUs waited 314 s for the host, and in the others under 6 s. Loading the 30M events of history took 45 to 54 s.

| protocol, run | tiles/s | node CPU per tile, us | page p99, ms | send to visible p99, ms | longest pinned read, ms | steps in thousands; † failed |
| --- | --- | --- | --- | --- | --- | --- |
| `http`, 1 | 166,877 | 61.4 | 48 | 152 | 468 | 200†, 172†, 128, 150, 161, 167 |
| `http`, 2 | 173,793 | 56.7 | 30 | 82 | 241 | 180†, 155, 168, 174 |
| `http`, 3 | 150,190 | 57.9 | 12 | 52 | 280 | 180†, 155†, 115, 135, 145, 150 |
| `http2`, 1 | 236,636 | 43.7 | 23 | 98 | 809 | 380†, 328†, 243†, 134, 189, 216, 230, 237 |
| `http2`, 2 | 260,689 | 41.3 | 76 | 237 | 9,486 | 270†, 233, 251, 261 |
| `http2`, 3 | 260,689 | 40.5 | 32 | 101 | 395 | 270†, 233, 251, 261 |
| `pages`, 1 | 417,195 | 24.9 | 37 | 116 | 808 | 500†, 431†, 320, 376, 403, 417 |
| `pages`, 2 | 342,100 | 28.7 | 77 | 207 | 638 | 410†, 353†, 263, 308, 331, 342 |
| `pages`, 3 | 395,862 | 24.8 | 23 | 107 | 701 | 410†, 353, 382, 396 |

**All three goals are missed.** HTTP/1.1 has 48% of the standard workload's median instead of 80%, HTTP/2 has 261,000 instead of 600,000,
and pages have 396,000 instead of 1,000,000. Every failed step had page p99 above 100 ms; five also missed the event rate, and two had over 0.1% of tiles refused.
The pinned read of 9.5 s is not explained.

In every run the failed steps came first, and all later ones passed. The scores therefore describe the first minute after the warm-up, and probably
understate a settled cluster; a longer warm-up was not tried. The last steps used 2.8 to 3.6 of each node's 4 cores, so that would not reach the goals.
These are the threads of one node in runs 2 and 3, from `/proc` in windows of 20 s:

| cores | 85 to 125 s after the start | from 145 s |
| --- | --- | --- |
| HTTP event loops | 1.25 to 2.12 | 1.40 to 1.84 |
| Maintenance, in the four runs in which it was among that node's six busiest pools | 0.37 to 0.60 | 0.11 to 0.20 |
| JIT compiler | 0.11 to 0.31 | Up to 0.15 |
| Apply | 0.15 to 0.20 | 0.16 to 0.18 |
| Merge | 0.09 to 0.11 | 0.09 to 0.11 |

The early maintenance is probably the packing of the history. The six busiest pools add up to about 1 core less than the node's figure in the step reports;
the windows include the pauses between steps, and the rest was not attributed. No profile was taken.

## Highest passing rate of 4e4ec78

`bin/snaproll bench --start-rate N`, alternately with release 1 (974b564), each build with its own generator. The vCPUs waited at most 7 s for the host.

| build, run | tiles/s | node CPU per tile, us | page p99, ms | send to visible p99, ms | history load, events/s | steps in thousands; † failed |
| --- | --- | --- | --- | --- | --- | --- |
| Release 1, 1 | 242,068 | 43.0 | 62 | 101 | 725,553 | 260†, 224, 242, 251† |
| 4e4ec78, 1 | 358,400 | 28.7 | 33 | 76 | 670,414 | 320, 371†, 346, 358 |
| Release 1, 2 | 251,034 | 37.8 | 30 | 68 | 777,697 | 260†, 224, 242, 251 |
| 4e4ec78, 2 | 308,965 | 33.1 | 25 | 77 | 649,635 | 320†, 276, 298, 309 |
| Release 1, 3 | 251,034 | 39.4 | 64 | 103 | 717,455 | 260†, 224, 242, 251 |
| 4e4ec78, 3 | 345,600 | 29.1 | 24 | 53 | 617,295 | 320, 371†, 346, 358† |

The ratio of the medians is 1.38. **The goals, 400,000 and 1.5, are missed.** Both builds still had page p99 above 1 s in the last third of the warm-up.
In two runs of release 1 and one of 4e4ec78, only the step directly after it failed, so those scores may be low and the ratio high.

The history, which cold nodes load, was slower in each round: by 10% between the medians. The cause was not examined, and the ingest rate of warm nodes was not compared.

## Highest passing rate of 962c582

`bin/snaproll bench --start-rate 270000`, alternately, each build with its own generator, on an idle guest.

| build | queries/s in runs 1, 2, 3 | node CPU per tile at that rate, us | page p99, ms | time that the vCPUs waited for the host, s |
| --- | --- | --- | --- | --- |
| b40ee7e | 202,867, 270,000, 280,800 | 47.8, 36.5, 38.1 | 50, 50, 68 | 312, 1.3, 1.1 |
| 962c582 | 225,285, 260,689, 302,400 | 41.4, 38.5, 34.3 | 39, 34, 35 | 174, 7.7, 1.6 |

The medians, 270,000 and 260,689, differ by less than either range, so no gain is shown. The host withheld CPU time in round 1.

## One node of db60830

On 14 vCPUs, beside the cluster of the next section on the same disk. Steps took 5 s, after a warm-up of 30 s (references: 10 s).

| measure | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Standard tiles/s: snaproll; PostgreSQL | 98,620; 21,280 | 106,206; 19,000 | 106,206; 20,520 |
| Seller series/s: snaproll; Netty | 163,793; 206,896 | 176,896; 206,896 | 197,599; 223,448 |
| CPU for a seller series, us: snaproll; Netty | 21.5; 17.2 | 18.5; 16.4 | 18.4; 16.1 |
| Time that the vCPUs waited for the host, s | 100 | 137 | 15 |

`--nodes 1 --drills query-overload --overload-rate 200000 --connections 15000` was refused as a usage error, so it has no result.

## MinIO against the directory store

db60830 on 18 vCPUs; MinIO shared the generator's 6. Latencies are in ms, from `--query-rate 20000 --duration 20s` after a warm-up of 30 s
(MinIO: 15 s). Operations are 15 s of `/metrics`, over all nodes. The drills are `--warm-up 10s --duration 20s --drills empty-disk,kill-all`.
A timeout ended all six drill runs during their final checks: `verify` did not finish, and the final state was seen to equal the model
only on MinIO. No tile went unanswered on the other nodes or after readiness, and every pin and tag held.

| measure | directory, runs 1, 2, 3 | MinIO, runs 1, 2, 3 |
| --- | --- | --- |
| Tile p99 | 2.46, 2.37, 2.44 | 3.68, 3.09, 2.84 |
| Tile p99.9 | 8.1, 8.4, 8.6 | 8.5, 8.0, 6.9 |
| Generator lag p99 | 0.70, 0.55, 0.54 | 1.94, 1.53, 1.39 |
| Acknowledgement p50 | 12.1, 11.5, 12.1 | 22.5, 22.3, 20.3 |
| Acknowledgement p99 | 25.4, 30.9, 25.6 | 52.7, 45.8, 41.5 |
| Send to visible p99 | 31.1, 35.8, 32.7 | 63.0, 55.0, 54.1 |
| `put` a second | 108, 108, 107 | 108, 107, 108 |
| `put_if_absent` a second | 51, 51, 51 | 51, 51, 51 |
| `get` a second | 378, 377, 378 | 443, 372, 373 |
| `empty-disk`: ready, s | 12.1, 13.7, 11.4 | 16.1, 15.1, 14.4 |
| `empty-disk`: the others' tile p99 | 3.4, 3.4, 3.1 | 4.3, 4.5, 4.9 |
| `kill-all`: ready, s | 14.5, 13.8, 13.3 | 17.1, 17.8, 16.4 |
| `kill-all`: backlog visible, s | 17.7, 17.0, 15.3 | 20.5, 21.0, 19.5 |

## Highest passing rate of 6927e4b

The builds ran alternately, both with the generator of 6927e4b: `bin/snaproll bench --launcher BUILD/bin/snaproll`, with
`--start-rate 25000` for `baseline` (08836bc) and `--start-rate 250000` for 6927e4b.

| build | queries/s in runs 1, 2, 3 | median | time that the vCPUs waited for the host, s |
| --- | --- | --- | --- |
| `baseline` | 22,413, 20,859, 18,091 | 20,859 | 1.0, 1.1, 18.3 |
| 6927e4b | 232,758, 270,000, 241,379 | 241,379 | 26.7, 1.7, 3.7 |

The ratio of the medians is 11.6. Each failed step below had page p99 above 100 ms. Latencies are p99 in ms.

| build, run | queries/s | seconds | verdict | page | send to visible | generator lag | generator cores | node cores | node CPU per tile, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline`, 1 | 25,000 | 10 | fail, also the event rate | 1905.66 | 983.55 | 0.35 | 3.1 | 3.3, 2.8, 2.8 | 354.5 |
|  | 21,551 | 15 | pass | 32.51 | 110.40 | 0.30 | 2.8 | 2.5, 2.3, 2.2 | 325.8 |
|  | 23,275 | 12 | fail | 192.64 | 317.70 | 0.32 | 2.8 | 2.8, 2.5, 2.5 | 335.3 |
|  | 22,413 | 15 | pass | 27.33 | 84.35 | 0.34 | 2.8 | 2.6, 2.3, 2.3 | 326.2 |
| 6927e4b, 1 | 250,000 | 1 | fail, also the event rate | 262.14 | 175.23 | 2.63 | 8.0 | 3.7, 3.9, 3.6 | 45.5 |
|  | 215,517 | 15 | pass | 59.17 | 105.86 | 0.56 | 7.5 | 3.4, 3.3, 3.4 | 46.9 |
|  | 232,758 | 15 | pass | 56.67 | 98.56 | 0.43 | 7.7 | 3.4, 3.3, 3.5 | 44.3 |
|  | 241,379 | 3 | fail | 159.87 | 174.08 | 0.69 | 7.9 | 3.6, 3.8, 3.8 | 46.5 |
| `baseline`, 2 | 25,000 | 10 | fail | 276.99 | 285.95 | 0.36 | 3.1 | 3.4, 3.0, 2.6 | 356.9 |
|  | 21,551 | 2 | fail | 281.34 | 312.83 | 0.30 | 2.8 | 2.3, 4.0, 2.5 | 410.3 |
|  | 16,015 | 15 | pass | 13.66 | 81.02 | 0.33 | 2.8 | 2.3, 2.1, 2.1 | 403.9 |
|  | 18,783 | 15 | pass | 86.72 | 197.38 | 0.32 | 2.8 | 2.5, 2.3, 2.4 | 383.8 |
|  | 20,167 | 15 | pass | 29.70 | 117.38 | 0.30 | 2.7 | 2.6, 2.3, 2.2 | 352.0 |
|  | 20,859 | 15 | pass | 30.14 | 102.91 | 0.33 | 2.8 | 2.7, 2.4, 2.3 | 356.9 |
| 6927e4b, 2 | 250,000 | 15 | pass | 61.09 | 90.50 | 0.53 | 7.6 | 3.5, 3.5, 3.4 | 41.6 |
|  | 290,000 | 9 | fail | 164.74 | 125.25 | 0.63 | 8.3 | 3.7, 3.8, 3.6 | 38.1 |
|  | 270,000 | 15 | pass | 61.18 | 94.21 | 0.53 | 7.8 | 3.5, 3.5, 3.5 | 38.7 |
|  | 280,000 | 4 | fail | 171.90 | 128.00 | 1.21 | 8.3 | 3.7, 3.9, 3.7 | 40.4 |
| `baseline`, 3 | 25,000 | 4 | fail | 260.35 | 358.40 | 0.40 | 3.1 | 3.7, 2.8, 2.8 | 371.8 |
|  | 21,551 | 2 | fail | 342.78 | 570.88 | 0.43 | 3.0 | 4.0, 2.6, 3.9 | 496.6 |
|  | 16,015 | 15 | pass | 85.76 | 209.54 | 0.73 | 3.0 | 2.9, 2.9, 2.5 | 523.9 |
|  | 18,783 | 15 | fail | 129.86 | 224.51 | 0.47 | 3.0 | 2.9, 2.6, 2.6 | 430.0 |
|  | 17,399 | 15 | pass | 56.54 | 99.01 | 0.33 | 2.9 | 2.5, 2.3, 2.3 | 408.5 |
|  | 18,091 | 15 | pass | 35.84 | 111.42 | 0.34 | 2.9 | 3.0, 2.4, 2.6 | 447.8 |
| 6927e4b, 3 | 250,000 | 7 | fail | 151.17 | 120.70 | 0.56 | 7.5 | 3.3, 3.4, 3.4 | 40.7 |
|  | 215,517 | 15 | pass | 17.44 | 47.62 | 0.55 | 6.8 | 3.1, 3.2, 3.2 | 43.9 |
|  | 232,758 | 15 | pass | 36.26 | 70.40 | 0.50 | 7.3 | 3.2, 3.3, 3.3 | 42.4 |
|  | 241,379 | 15 | pass | 37.18 | 70.91 | 0.43 | 7.5 | 3.4, 3.4, 3.5 | 42.8 |

## Profile

6927e4b held 217,241 queries/s, 90% of its third result, for 40 s at page p99 37 ms, with 3.1 to 3.3 cores a node.
async-profiler 4.6 sampled one node's CPU for 20 s and found 3.16 cores.

| threads | cores |
| --- | --- |
| HTTP event loops | 2.31 |
| JIT compiler | 0.23 |
| Merge, with its reads, flushes and index compaction | 0.18 |
| Apply | 0.14 |
| Ingest: parse and write | 0.09 |
| Scan pool | 0.07 |
| Cluster transport | 0.05 |
| Young collections | 0.03 |
| Others | 0.06 |

An event loop's sample counts for the kernel, or else for its innermost frame of Netty or snaproll.

| part of the event loops | cores |
| --- | --- |
| Kernel | 1.08: `sendto` 0.73, `recvfrom` 0.14, `epoll_pwait2` 0.13, others 0.07 |
| Netty | 0.41 |
| snaproll | 0.82: `query` 0.34, `rollup` 0.25, `serve` 0.08, `server` 0.07, `schema` 0.05, `change` 0.03 |

## Latency at 20,000 queries/s

f527c77 with 87,000 events/s, on 16 vCPUs beside another cluster on the same disk. The commands are
`--query-rate 20000 --duration 60s --bulk commit,export`, and `--query-rate 20000 --duration 30s` with
`--node-java-options='-Xmx8g -Dsnaproll.store.latency=15..70'` for the slow store.

| measure | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Tile p50, p99, p99.9, ms | 0.44, 3.5, 12.9 | 0.46, 3.2, 15.0 | 0.44, 3.0, 12.0 |
| Generator lag p99, p99.9, ms | 2.0, 10.8 | 1.8, 13.0 | 1.6, 10.0 |
| Page p99, ms | 4.3 | 3.8 | 3.7 |
| Acknowledgement p50, p99, ms | 24, 665 | 14, 33 | 13, 30 |
| Send to visible p50, p99, ms | 35, 699 | 20, 43 | 19, 37 |
| The same with the slow store | 280, 380 | 285, 387 | 282, 391 |
| 200,000-event commit visible, s | 0.54, 0.62, 0.55 | 0.56, 0.71, 0.61 | 0.52, 0.48, 0.58 |
| Tile p99 meanwhile, ms | 2.2, 2.6, 2.7 | 2.4, 45.3, 2.7 | 23.7, 1.9, 3.3 |
| Export of 86 MB, s | 1.36, 1.20, 1.23 | 1.33, 1.35, 1.46 | 1.22, 1.24, 1.37 |
| Tile p99 meanwhile, ms | 5.9, 3.3, 5.7 | 6.3, 3.9, 2.7 | 6.0, 5.1, 4.7 |

During run 1 the other cluster loaded 1,000,000 events/s onto the same disk. That is the likely cause of the slow
acknowledgements, but it was not isolated. Runs 2 and 3 were then paired with the kill and pause drills instead.

The generator had 4 vCPUs, and its lag is most of the tiles' tail. During the two commits with tile p99 of 45 and 24 ms,
generator lag p99 was 35 and 20 ms.

## One node against the references

54aa13f on another guest of the same kind, pinned to 16 vCPUs: 4 for the server and 12 for the generator. A fault run kept 14 of the
other vCPUs busy from the end of round 1. Steps took 5 s (ingest: 8 s) after a warm-up of 10 to 25 s, so the JIT had not finished.

| measure | round 1 | round 2 | round 3 |
| --- | --- | --- | --- |
| Standard tiles/s: snaproll; PostgreSQL | 86,405; 17,000 | 95,954; 19,040 | 95,954; 16,413 |
| Seller series/s: snaproll; Netty; PostgreSQL | 144,735; 208,597; 50,000 | 155,806; 215,517; 46,551 | 166,877; 224,137; 63,010 |
| CPU for a seller series at those rates, µs: snaproll; Netty | 23.8; 16.1 | 22.2; 17.0 | 22.1; 16.3 |
| Events/s in requests of 350: snaproll; PostgreSQL | 606,829; 80,404 | 622,441; 62,574 | 838,018; 69,439 |
| Events/s in requests of 10,000: snaproll; PostgreSQL | 670,665; 60,074 | 601,003; 60,982 | 796,095; 59,338 |
| PostgreSQL's CPU for a top 10 over 7 days, ms | 10.1 | 9.8 | 8.9 |

An earlier PostgreSQL setup, on dense data of 90 days with smaller tiles, reached 23,900 standard tiles/s and 77,000 events/s in requests of
10,000. Against those figures the ratios would be 3.6 to 4.0, and 7.8 to 10.

## What is left

300,000 tiles/s at the 88% utilization at which steps pass allows 35 µs of a node's CPU for each tile. The best steps of 962c582
took 34 to 41. The costs below are from the profiles in [point queries](point-queries.md).

| cost at 220,000 tiles/s | µs for each tile | what could remove it |
| --- | --- | --- |
| Kernel and Netty | 22.5 to 25.1 | Little: the fixed-body server takes 16 to 17 near saturation, and io_uring gained nothing (`serving-path.md`). |
| Execution and JSON | 7.4 to 9.5 | 3 µs are cache misses: one seller's series side by side in a page, or huge pages. |
| Apply | 1.8 to 2.0 | One table for each node: an estimated 1 to 2 µs, together with execution. |
| Rankings | 1.6 to 2.1 | |
| Parsing | 1.2 to 1.6 | |
| Ingest and merge | About 4, in the profile of 6927e4b | Passing a node's own batches to merge without Parquet; the fixed costs of a commit. |
