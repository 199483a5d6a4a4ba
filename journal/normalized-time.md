# Where the normalized workload's time goes

**Question.** At full size, what limits the two main numbers: computing, the disk, or waiting? The development machine cannot say, because other work keeps its load average above 100. One idle machine of 32 cores can.

Each run had a borrowed guest with 32 vCPUs of an AMD EPYC, the full history of 8,061,600 events, a new seed, and `bench --workload normalized --profile`. In every run the final state equalled the model.
Each run is a single one, and guests differ: the same commit can take a fifth more time on another.

## The limit

| part | least processor time | how it was counted |
| --- | --- | --- |
| An event, on one node | 2.1 µs | 1.5 µs to parse, store and index it, which is the estimated roofline of that path, and 0.6 µs for the eight views, which is a hand-coded program in memory |
| An event, on three nodes | 4 µs | The same, with the index and the views twice, and the shards three times |
| A tile | 18.6 µs | Netty's answer with a fixed body: 215,000 a second on 4 cores |

So one node of 4 cores could take 1,900,000 events/s, and three nodes 630,000 tiles/s beside 87,000 events/s.

## The first table

At 0a2c8e08, before any tuning. The workload is a steady stream without phases, so the table has requests in their place.

| | one node, events only | three nodes, tiles and 87,000 events/s |
| --- | --- | --- |
| Highest passing rate | 77,000 events/s | 56,000 tiles/s |
| The limit, and the distance | 1,900,000; 25 times | 630,000; 11 times |
| Processor time | 37 µs an event | 89 µs an event, which is 7.8 of 12 cores; 22 to 26 µs a tile |
| Typical request; slowest 1% | Visible in 74 ms; 188 ms | A page in 0.7 ms; 8 to 79 ms. Visible in 51 ms; 107 to 428 ms |
| Cores: computing, in the kernel (sockets and files), idle for the disk, otherwise idle | 63%, 8%, 3%, 26% | 58 to 63%, 13 to 14%, 2%, 22 to 26% |
| Spread of the nodes | | 2.9, 3.0 and 3.1 cores: no node is last |
| What the idle cores waited for | One thread, which ran nearly all buckets and was 91% busy | The same thread, 80% busy on each node |
| Why the slowest were slowest | | Stalls of 200 to 600 ms ended the next steps. The one node's recording has safepoints of up to 82 ms and handshakes of up to 319 ms, from closing 10 shared arenas a second |

| thread group, one node | µs an event |
| --- | --- |
| Key and operator buckets | 13.0 |
| Writing shard checkpoints | 6.8 |
| Applying changes to shards | 6.5 |
| HTTP, parsing, Parquet, packing and the log | 5.0 |
| Flushing, compacting and checkpointing the indexes | 2.4 |
| Garbage collection and compilation | 2.3 |

**Conclusion.** The machines were busy, not waiting for each other, so each needs less to do; and one thread had to become four.

## What followed

| change | gain by itself |
| --- | --- |
| Checkpoints order their blocks by two counting sorts, in arrays on the heap | The comparison sorts were 45% of a checkpoint's samples, and are now 12%, with that of the keys |
| Commits up to 200 ms apart | With 5 commits a second in place of 49, three nodes applied the same events with 0.9 cores in place of 2.0 |
| The collector, four runs side by side at 100,000 events/s | ZGC 26.1 µs an event; with huge pages 25.1; also with compact headers and a fixed heap 23.7; G1 with both 24.3. Not changed |

**Wrong guess.** I expected huge pages to gain a third, since the profiles are full of cache misses and the guest has nested page tables. They gained 4%.

## The second table

At b55674a8, three runs, alternately with the baseline a9e2f39a, the first commit that runs this workload. Each run started three jobs at once on disjoint cores of one guest.
**They shared its memory, cache and disk**, unlike the runs of the first table. A timeout ended each job after 305 s.

```sh
BENCH='bin/snaproll bench --workload normalized --profile'
taskset -c 0-18 $BENCH --port 9310 --start-rate 90000 --duration 10s --skip-verify &    # baseline: 54000
taskset -c 19-25 $BENCH --port 9410 --nodes 1 --events-only search --event-rate 125000 \
  --duration 20s --warm-up 20s --skip-verify &                                          # baseline: 72000
taskset -c 26-31 $BENCH --port 9510 --server flink --ingest 5000 --duration 90s --warm-up 5s &
```

The figures are those of each run's highest passing step, in the order of the runs. In all twelve jobs of snaproll the final state equalled the model, in 6.6 to 8.0 million groups.

| | one node, events only | three nodes, tiles and 87,000 events/s |
| --- | --- | --- |
| Highest passing rate | 219,824; 254,423; 188,848 events/s | 86,896; 154,714; 135,970 tiles/s |
| The limit, and the median's distance | 1,900,000; 8.6 times | 630,000; 4.6 times |
| Processor time for an event, µs | 16.6; 15.7; 16.2 | 55; 51; 58, in the step without tiles |
| Processor time for a tile, µs | | 40; 39; 38 |
| Page p50 and p99, ms | | 1.0 and 22; 5.6 and 64; 3.1 and 72 |
| Visible p50 and p99, ms | 186 and 586; 447 and 936; 136 and 230 | 158 and 286; 200 and 334; 181 and 316 |
| Cores: computing, % | 77; 83; 66 | 52 to 55; 61 to 66; 61 to 64 |
| In the kernel, % | 14; 15; 11 | 15 to 17; 24 to 25; 22 to 24 |
| Idle for the disk, % (steal was 0) | 1; 0; 2 | At most 1 |
| Otherwise idle, % | 8; 2; 22 | 28 to 34; 9 to 15; 11 to 16 |
| Spread of the nodes | | At most 6% of a node's cores: no node is last |
| Busiest thread, % of a core | 51; 57; 39, running buckets | 60; 82; 66, serving HTTP |
| Written to disk by a node, MB/s | 175; 155; 155 | 27 to 79 |
| Key index and operators, bytes an event | 32 + 43; 32 + 45; 33 + 44 | 33 + 53; 33 + 52; 33 + 52 |
| Why the lowest run was lowest | One step, at 195,100, missed the limit by 17 ms. The other runs passed it | Its first step, at 90,000, had a page p99 of 168 ms. The other runs passed it with 29 and 26 ms. The cause was not measured |

| thread group | one node, µs an event | three nodes without tiles, µs an event |
| --- | --- | --- |
| Key and operator buckets (`merge-live`) | 8.3 to 9.3 | 21.8 to 22.6 |
| Applying changes to shards (`apply`, `apply-shared`) | 1.6 to 1.7 | 10.7 to 11.5 |
| Flushing the indexes | 0.9 | 2.2 to 2.5 |
| Writing shard checkpoints | 0.2 to 1.4 | Up to 4.5 |

### Every run

Rates are in thousands a second, and failed steps are in parentheses. "Host wait" is the time for which all of the guest's vCPUs together waited for the host's processors.

| run | host wait, s | steps of events/s | steps of tiles/s | Flink, events/s and µs an event |
| --- | --- | --- | --- | --- |
| Baseline 1 | 53 | 72, (84), (78), **75** | (54), (47), (35), 19, (27), 23, 25, **26** | Timed out |
| New 1 | 6 | 125, 145, 195, (353), (274), (235), 215, (225), **220** | (90), 78, 84, **87** | 46,672; 79 |
| Baseline 2 | 1 | 72, 84, 112, (204), (158), 135, **147**, (152) | (54), **47**, (50), (48) | 49,904; 74 |
| New 2 | 2 | 125, 145, 195, (353), (274), 235, **254**, (264) | 90, 104, 141, (254), (197), (169), **155**, (162), (158) | 49,783; 74 |
| Baseline 3 | 238 | (72), 62, **67**, (70) | (54), (47), (35), 19, 27, 31, 33, **34** | Timed out |
| New 3 | 1 | 125, 145, (195), 170, 183, **189** | 90, 104, (141), 122, 132, **136** | 50,372; 72 |

| baseline | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| One node: µs an event; visible p50 and p99, ms | 46; 204 and 490 | 27; 402 and 857 | 51; 268 and 625 |
| Three nodes: µs an event without tiles; page p50 and p99, ms | 111; 1.2 and 29 | 102; 3.7 and 68 | 95; 4.7 and 55 |

The host slowed the baseline's runs 1 and 3, so only its run 2 is a fair comparison. Against it, the medians are **1.5 times the events and 2.9 times the tiles**.
The baseline's tile steps had no limit on visibility; the three highest that passed met it anyway.

Flink needed 147 to 201 s for the history, so only one of its jobs reached the final check before the timeout. There its views equalled the model, and its state was 195 bytes an event.
Its cores were 91 to 92% busy. Its stand-alone job had taken 63 to 67 µs an event on a quiet machine, so the neighbours may have slowed it.

### What stands in the way

**250,000 tiles/s: processor time.** The events take 4.5 to 5.0 of the 12 cores, and 250,000 tiles at 39 µs would take 9.7 more. The two better runs ended with 9 to 16% of their cores idle.
With a tenth idle, a tile must cost 24 µs at today's cost of events, and even free events would leave it only 43. The HTTP threads, which also compute the small tiles, take 36 to 41 µs a tile, twice Netty's fixed body.
The events are the second cost: three nodes spend over three times as much on one as a single node at its highest rate, and almost seven times as much on applying it.

**Five times Flink: the buckets.** The ratios within each run are 4.7, 5.1 and 3.7, so the goal was met once in three runs. It needs about 250,000 events/s, or 16 µs an event on fully busy cores, which is what an event costs now.
No headroom is left: the one run that passed had 2% idle and a visible p99 of 936 ms. The key and operator buckets are 51 to 56% of the time; [their remaining options](operator-speed.md) are worth about 3 µs.
The steps last 20 s and Flink's run 90 s, and no rate was held for longer.

**Wrong guess.** I expected 140,000 events/s, from 25 µs an event at 100,000. The cost of an event falls as the rate rises, from 22 µs at 125,000 to 16, and the baseline's from 48 to 27.

### The standard workload

Release 3 (0a9004d) alternately with ab498117, alone on another guest: `bench --start-rate 300000 --duration 10s --warm-up 20s --skip-verify`, with a timeout of 115 s.

| run | host wait, s | highest passing tiles/s | µs a tile, with the events | page p99, ms |
| --- | --- | --- | --- | --- |
| Release 3, run 1 | 1,083 | 92,879 at the timeout | 78 | 52 |
| New 1 | 932 | 138,416 at the timeout | 57 | 12 |
| Release 3, run 2 | 908 | 170,684 at the timeout | 52 | 54 |
| New 2 | 11 | 250,317 | 37 | 16 |
| Release 3, run 3 | 1 | 289,655 | 33, and 39 at 258,620 | 16 |
| New 3 | 1 | 250,317 | 36 | 13 |

The host spoiled the first three runs. In the others the final state equalled the model. **They do not show that the speed is unchanged:** the new commit passed 14% less than the one undisturbed run of release 3.
A tile costs no more at a similar rate. But both new runs failed 258,620 within 2 s, directly after the overload at 300,000, which capped their searches; release 3 passed that step. A search that starts at 250,000 would tell slower recovery from lower capacity.

## The third table

Three nodes only: c86591e5 alternately with 115c4f67, alone on one guest, with the generator of the latter. In all six runs the final state equalled the model.

```sh
bin/snaproll bench --workload normalized --profile --start-rate 135000 --duration 10s --warm-up 40s --skip-verify
```

Cells have the runs in their order. The figures with tiles are those of each run's highest passing step.

| | old | new |
| --- | --- | --- |
| **Highest passing tiles/s** | 101,433; 112,642; 130,344 | 130,344; 130,344; 121,034 |
| Snapshots a second | 15 | 5 |
| Processor time for an event without tiles, µs | 73; 55; 55 | 52; 45; 51 |
| Processor time for a tile, µs | 37; 42; 39 | 38; 41; 33 |
| Page p50 and p99, ms | 5.0 and 59; 1.9 and 22; 2.7 and 25 | 4.8 and 49; 3.1 and 38; 1.5 and 19 |
| Visible p50 and p99, ms | 220 and 386; 174 and 293; 176 and 302 | 273 and 442; 245 and 390; 215 and 330 |
| Cores: computing, % | 63 to 66; 59 to 62; 59 to 64 | 57 to 60; 56 to 58; 52 |
| In the kernel, % | 19 to 20; 18; 20 to 21 | 21; 20 to 21; 16 to 18 |
| Taken by the host, % | 4; 1; 1 | 7; 5; 1 to 2 |
| Idle for the disk, % | At most 1 | At most 2 |
| Otherwise idle, % | 11 to 14; 19 to 22; 16 to 21 | 14 to 17; 16 to 19; 27 to 29 |
| Spread of the nodes | At most 0.1 cores | At most 0.2 cores |
| Busiest thread, % of a core, serving HTTP | 54; 68; 74 | 57; 71; 71 |

| thread group | old | new |
| --- | --- | --- |
| Event loops, µs a tile | 44.2; 39.1; 36.7 | 40.3; 38.9; 36.2 |
| Scan pool, µs a tile | 1.9; 1.5; 1.4 | Under 0.9, below the twelve largest groups |
| Key and operator buckets, µs an event | 26.1; 21.7; 22.1 | 21.2; 18.2; 19.7 |
| Applying changes to shards, µs an event | 13.3; 11.7; 11.7 | 8.7; 7.9; 8.8 |
| Writing shard checkpoints, µs an event | 9.6; 3.0; under 1 | 1.8; 1.4; 2.0 |
| Flushing the indexes, µs an event | 2.9; 2.5; 2.5 | 2.3; 2.2; 2.3 |

| run | steps, in thousands; a failed one has its page p99 in ms |
| --- | --- |
| Old 1 | (135: 530), (116: 138), 86, **101**, (109: 626), (105: 103) |
| New 1 | (135: 176), 116, 126, **130** |
| Old 2 | (135: 321), (116: 1,935), 86, 101, 109, **113** |
| New 2 | (135: 1,161), 116, 126, **130** |
| Old 3 | (135: 1,000), 116, 126, **130** |
| New 3 | (135: 436), 116, (126: 414), **121** |

**The medians differ by 16%, but the ranges overlap, so a higher rate is not shown.** An event costs less in every pair. A tile costs about the same.

**The rates are capped by the first step.** All six runs failed it, five of them with 7% or more idle on every node, and a search never goes above a failure. The one stall that was traced, in another run, came from [the growth of the heap](tile-profile.md#stalls).
With the heap touched at the start, one further run of the new commit passed 151,200, with 12 to 14% idle.

| change | gain by itself |
| --- | --- |
| One snapshot of all nodes every 200 ms | On three nodes, from 61 to 50 µs an event. It was measured in other runs. |
| Change records ordered by a counting sort; undo records released from the start | A tenth of the apply; a third of a release |
| Small views as point queries | The scan pool's 1.5 µs a tile, and about 1 µs in the event loops |
| Rankings match fewer series | 0.15 µs a tile |

[tile-profile.md](tile-profile.md) has the measurements of the last three, the profile, the roofline and what failed.

**What stands in the way of 250,000.** The events take 3.8 to 4.5 of the 12 cores. With a tenth idle, a tile must then cost 25 to 28 µs, of which the kernel takes 14. It costs 33 to 41.

## The write path again

Old is c86591e5 and new is 6f9ef0d4, alternately on one guest. Each run started three jobs at once, on disjoint cores and one disk, with a timeout of 246 s.

```sh
BENCH='bin/snaproll bench --workload normalized --profile'
taskset -c 0-15 $BENCH --port 9310 --events-only hold --warm-up 30s --duration 20s --skip-verify &
taskset -c 16-23 $BENCH --port 9410 --nodes 1 --events-only search --event-rate 180000 --duration 20s --warm-up 20s --skip-verify &
taskset -c 24-31 $BENCH --port 9510 --server flink --history-events 3000000 --ingest 5000 --duration 60s --warm-up 5s &
```

| run | host wait, s | one node's steps, thousands of events/s; failed ones in parentheses | µs an event; visible p50 and p99, ms | Flink, events/s | ratio | three nodes at 87,000, µs an event |
| --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 84 | (180), 155, 168, **174** | 21.5; 263 and 479 | 41,687 | 4.2 | 69.5 |
| New 1 | 1 | 180, 209, 281, (509), (395), (338), **309** | 12.7; 446 and 900 | 46,432 | 6.7 | 50.9 |
| Old 2 | 40 | (180), 155, 168, **174** | 19.5; 170 and 347 | 49,043 | 3.5 | 69.4 |
| New 2 | 6 | 180, 209, (281), 245, 263, **272** | 13.2; 315 and 729 | 48,450 | 5.6 | 52.3 |
| Old 3 | 6 | 180, 209, (281), 245, (263), **254** | 15.2; 223 and 589 | 50,049 | 5.1 | 63.7 |
| New 3 | 0 | 180, 209, **281**, (509), (395), (338), (309) | 13.3; 406 and 761 | 51,585 | 5.4 | 44.6 |

The host slowed the old runs 1 and 2, and a failed first step capped their searches, so only run 3 is a fair comparison. Against it, the median is **1.1 times the events, and three nodes take a fifth less time**.
300,000 events/s passed in one run of three. The other two jobs had ended before the highest steps, and Flink had half of the history.

**The timeout ended all three new searches before their final check,** and two of them before they had converged. The final state equalled the model in the three old searches, in all jobs of three nodes and of Flink, and in the six searches below.

| one node at its highest step, µs an event | bound | old 3 | new 1, 2, 3 |
| --- | --- | --- | --- |
| Key and operator buckets | 1.3 | 8.7 | 6.9; 7.1; 6.9 |
| Applying changes | | 1.6 | 1.2; 1.3; 1.4 |
| HTTP, parsing and small files | 0.6 | 1.4 | 1.3; 1.4; 1.4 |
| Flushes and change logs | 0.5 | 0.8 | 0.7; 0.7; 0.7 |
| Compactions and index checkpoints | 0.5 | 0.7 | 0.6; 0.8; 0.8 |
| Packs and shard checkpoints | | 0.5 | 0.7; 0.7; 0.7 |
| Collector and compiler | | 1.0 | 0.9; 0.8; 0.9 |
| Cores: user, kernel, idle, % | | 82, 13, 6 | 89, 7, 5; 81, 8, 11; 86, 7, 8 |
| Written to disk, MB/s | | 166 | 178; 187; 161 |

The bounds are [the earlier estimates](write-path-with-operators.md#profile-and-roofline), and the hand-coded views. The node is at six times its limit of 2.1 µs, half of it in the buckets.
[The commit interval](commit-interval.md) and [the operators](operator-speed.md#the-second-pass) say what each change gained.

**Wrong guess.** Some steps fail with idle cores, and I suspected flushes of low priority and the heap's growth. In five nodes side by side at 240,000 events/s, no merge waited over 250 ms for a flush, and ZGC logged no allocation stall.
But in two of three runs, a commit of every node took 1 to 2 s, which points to the shared disk. All five were overloaded, and then an event cost up to 25 µs.

### A hot seller, and state beyond memory

At e04fdbae, with 2,000,000 events of history; three runs of four single nodes side by side. The final state equalled the model in all twelve.

| job | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Highest passing events/s, steps of 15 s | 213,310 | 244,880 | 244,880 |
| The same with `--hot-seller` | 125,281 | 244,880 | 244,880 |
| `--ingest 5000` four times for 38 s, with a heap of 3 GiB; thousands of events/s | 160, 162, 173, 190 | 211, 180, 178, 208 | 230, 190, 168, 211 |
| The same under `bin/limit-memory 4300` | 136, 89, 93, 104 | 150, 78, 93, 130 | 161, 75, 87, 132 |
| Its index and operators at the end; its page cache, MiB | 1,613; 397 | 1,716; 431 | 1,752; 446 |

The hot seller costs no processor time on one node. Its first run failed steps with over a third of the cores idle, and I did not find why.
State of four times the page cache left 55 to 63% of the rate in the last interval, and 39 to 55% in the worst. That state is smaller than the heap; four times the whole memory was not run.

### The same search with its final check

Those searches lacked their final check, so they were repeated at 2464ec26 on a guest whose vCPUs waited for the host for at most 1.4 s a run. Flink ran beside each, with the whole history. All six final states equalled the model.

```sh
BENCH='bin/snaproll bench --workload normalized'
taskset -c 0-15 $BENCH --port 9410 --nodes 1 --events-only search --event-rate 250000 --duration 20s --warm-up 20s --skip-verify &
taskset -c 16-31 $BENCH --port 9510 --server flink --ingest 5000 --duration 60s --warm-up 5s &
```

| run | events/s | µs an event, in the last step | Flink's events/s | ratio |
| --- | --- | --- | --- | --- |
| 1 | 241,379 | 15.4 | 51,572 | 4.7 |
| 2 | 241,379 | 14.6 | 51,073 | 4.7 |
| 3 | 250,000 | 15.0 | 47,948 | 5.2 |

**They do not confirm the 272,000 to 309,000 above.** They differ in the guest, in the later commits, and in the start: a search from 250,000 that fails its first step never tries a higher rate. Which of the three it is was not measured.

## The figures of release 4

The manual has the figures of 356f4be7 below. Every run reached its final check, and every final state equalled the model. The standard workload was not measured again.

### Tiles on three nodes

Old is 6e941dd1 and new is 356f4be7, alternately and alone on one guest, with the default JVM options.

```sh
bin/snaproll bench --workload normalized --profile --start-rate 150000 --warm-up 60s --duration 10s --skip-verify
```

| run | host wait, s | steps, in thousands; a failed one has its page p99 in ms | tiles/s |
| --- | --- | --- | --- |
| Old 1 | 1,293 | (150: 315), (129: 625), 96, 113, (121: 185), **117** | 116,855 |
| New 1 | 373 | 150, 174, (234: 255), (204: 223), **189**, (197: 126) | 189,033 |
| Old 2 | 263 | 150, (174: 168), **162**, (168: 194) | 162,000 |
| New 2 | 1 | 150, 174, (234: 127), 204, 219, **227** | 226,617 |
| Old 3 | 1 | 150, 174, 234, (424: 467), (329: 257), (282: 125), (258: 122), (246: 133), **240** | 240,065 |
| New 3 | 3 | 150, 174, **234**, (424: 570), (329: 270), (282: 143), (258: 168), (246: 291), (240: 134) | 234,134 |

**A gain from the code is not shown.** The medians differ by 40%, but the host slowed the old runs 1 and 2, and the one undisturbed old run passed more than any new one.
So [the last pass](tile-profile.md#the-last-pass) does not explain the rise from the third table's 121,000 to 130,000. That table had a warm-up of 40 s, a failed first step that capped every search, a host that took 1 to 7% of the cores, and an earlier commit than either of these. Their shares were not measured.

**Wrong guess.** I expected 170,000 to 195,000, from a tile of 34 µs in the event loops at 160,000 tiles/s. A tile becomes cheaper as the rate rises: in the new run 2, from 37 µs at 150,000 to 30.

### Events on one node

The two commands of [the previous section](#the-same-search-with-its-final-check) at 356f4be7, on another guest, with two differences: `--event-rate 230000` in place of 250,000, and `--profile`. The host wait was under 1 s a run.

| run | steps, in thousands; a failed one has its visible p99 in ms | events/s | Flink's events/s; µs an event | ratio |
| --- | --- | --- | --- | --- |
| 1 | 230, 267, (359: 6,656), (313: 3,434), (290: 2,263), **278**, (284: 1,240) | 278,325 | 46,834; 79 | 5.9 |
| 2 | 230, 267, (359: 9,691), (313: 6,705), 290, **301** | 301,377 | 47,223; 76 | 6.4 |
| 3 | 230, 267, (359: 6,819), (313: 2,852), (290: 3,594), 278, **284** | 284,088 | 47,439; 75 | 6.0 |

These agree with the 272,000 to 309,000 that lacked a final check. No older commit ran beside them, so the rise from 241,000 to 250,000 may come from the lower start, the guest or the code.
The start matters: run 1 passed its first step with a visible p99 of 998 ms, and 2 ms more would have capped it below 230,000.
Flink was slower than in the previous section. Against its best run there, 51,572, the ratios are 5.4 to 5.8.

### Where the time goes

Each new run's highest passing step, in the order of the runs.

| | one node, events only | three nodes, tiles and 87,000 events/s |
| --- | --- | --- |
| Highest passing rate | 278,325; 301,377; 284,088 events/s | 189,033; 226,617; 234,134 tiles/s |
| The limit, and the median's distance | 1,900,000; 6.7 times | 630,000; 2.8 times |
| Processor time for an event, µs | 14.4; 12.4; 12.7 | 46; 39; 42, in the step without tiles |
| Processor time for a tile, µs | | 35; 30; 31 |
| Page p50 and p99, ms | | 8.3 and 80; 3.8 and 68; 9.5 and 82 |
| Visible p50 and p99, ms | 602 and 967; 386 and 649; 331 and 583 | 284 and 454; 236 and 367; 269 and 424 |
| Cores: computing, % | 86; 85; 82 | 60 to 61; 56 to 60; 62 to 64 |
| In the kernel, % | 12; 7; 7 | 28; 27 to 29; 28 to 30 |
| Taken by the host, % | 0 | 2; 0; 0 |
| Idle for the disk, % | At most 1 | At most 1 |
| Otherwise idle, % | 2; 7; 10 | 8 to 10; 12 to 16; 6 to 10 |
| Spread of the nodes | | At most 4% of a node's cores: no node is last |
| Busiest thread, % of a core | 52; 51; 49 | 64; 70; 64 |
| Written to disk by a node, MB/s | 173; 210; 169 | 23 to 55 |
| Key index and operators, bytes an event | 32 + 41; 32 + 44; 32 + 42 | 33 + 51; 33 + 50; 33 + 51 |

| thread group | one node, µs an event | three nodes without tiles, µs an event | three nodes, µs a tile with the events |
| --- | --- | --- | --- |
| Event loops | 0.2 to 0.3 | 0.9 to 1.0 | 34.6; 29.5; 30.8 |
| Key and operator buckets | 7.6; 6.8; 7.0 | 20.0; 17.5; 17.2 | 9.8; 7.1; 7.3 |
| Applying changes to shards | 1.1 to 1.2 | 7.3; 6.6; 6.6 | 3.3; 2.4; 2.6 |
| Flushing and compacting the indexes | 1.4 to 1.6 | 3.4; 2.5; 3.1 | 2.0; 1.3; 1.1 |
| Parsing and writing events | 1.1 to 1.2 | 2.1; 2.0; 2.5 | About 1 or less |
| Writing shard checkpoints | 0.5 to 0.6 | 2.7; 1.4; 3.2 | At most 0.7 |

**250,000 tiles/s is missed, by 9% at the median.** The cores are busy, not waiting. The events take 3.4 to 4.0 of the 12, so with a tenth idle a tile must cost 27 to 30 µs; the undisturbed runs took 30 and 31.
**Five times Flink is met in all three runs,** in steps of 20 s. No rate was held for longer than its step.
