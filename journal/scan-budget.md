# Scans took the processors of commits and tiles

**Found by** an independent tester. With 80M events, the scans of top products took a third of the event rate on three machines of 4 cores, and commits needed up to 54 s to be visible.
Those tiles no longer scan, but analysts still do.

## What couples them

`bench --floods` holds a rate beside analysts. The profile of 80M events before any change, at 20,000 tiles/s and 87,000 events/s on 12 cores:

| threads | cores | cores of waiting for a processor |
| --- | --- | --- |
| Short scans | 3.44 | 8.2 |
| Long scans | 1.29 | 35.4 |
| Merges | 2.19 | 7.0 |
| Event loops | 1.92 | 5.1 |
| Index flushes; compactions; shard checkpoints | 0.18; 0.16; 0.07 | 5.1; 4.2; 1.9 |

1. **Only long scans had a budget.** Short ones ran at normal priority on every processor, and so did the first 50 ms of each long one, which were then thrown away. The shorter attempt for heavy owners
   did not help, because without tokens each of 6,000 connections is an owner.
2. **Streamed responses had none either,** although their threads belonged to it: formatting a chunk never checks its context, which is where a thread pauses.
3. **Maintenance yielded to scans.** Its budget counted their time as that of tiles, and fell to its guarantee. Flushes also share the priority of up to 28 runnable scan threads.
4. **Sixteen long scans shared half a core,** so each needed 32 times its processor time, and was thrown away at its timeout.

Locks and held snapshots did not show in any profile. The collector does, [below](#what-remains).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Pause short scans in their threads, as long ones | A flood then holds every thread, and a scan of 1 ms waits behind it. |
| `SCHED_IDLE` for all scans | A safepoint waits for such a thread, for as long as other processes keep the cores busy. |
| Normal priority for all, with a gate that orders them by the time that they have had | Needs no restart. But the budget cannot see other processes, and on shared cores 16 such threads would displace the merge. |
| The oldest long scan first | Most answers, but one analyst's scans of 10 s would starve another's of 300 ms. |
| **A load limit in `FairExecutor`** | A short scan runs to its end, and its thread then stays unused in proportion. Owners of cheap scans count separately, so a thread is free for them. |

All scans now share one budget: the processors less 1.5 times what the node's other threads use, and at least an eighth of them or half of one. The factor was 2, which left 1.5 of 4 cores idle beside
a load of 2. Short scans leave half of the budget to long ones. Four long scans run for each of its processors; one that has waited for half its timeout gets 429. A task of 1 ms is not limited, because it costs what a tile does.
The changes were measured only together.

**Wrong guess.** At first, owners of cheap scans simply started beyond the limit. The parts of SQL statements are cheap, so they kept 16 threads busy, and no expensive scan could start beside them.
The runs below have that version, which may explain their 76 timeouts.

## Results

80M events, three nodes of 4 cores, 20,000 tiles/s, 87,000 events/s and 24 analysts; 30 s each, in one run. Other processes took 12 to 24% of the nodes' cores, and shared the disk of the lake.
No tile was refused or failed, and the final state equalled the model. Release 4 fails this size without a flood, so it has no column.

| flood | cores of scans | events/s | page p99, ms | visible p99, ms | the analysts' responses |
| --- | --- | --- | --- | --- | --- |
| None | | 87,000 | 8 | 348 | |
| Short scans | 2.6 | 87,000 | 12 | 357 | 18,032 answers |
| Scans | 2.1 | 87,000 | 11 | 416 | 680 answers |
| Exports | 2.4 | **76,783** | 14 | 772; the worst **3,621** | 9 answers, 17 refusals, and 55 timeouts of the client after 15 s |
| SQL | 1.8 | 86,400 | 33 | 1,539 | 1,879 answers |
| All four, with 96 requests | 2.1 | 86,990 | **213** | **5,140** | 4,833 short scans, 595 statements and 51 scans; 435 refusals, 76 timeouts of the node and 48 of the client |

One node with 5M events, 20,000 events/s, 5,000 tiles/s and 8 analysts, one run of each build. Other processes took 9 to 44% of its cores, and less in the later run, so the gain is overstated.

| flood | page p99 before; after, ms | visible p99 before; after, ms |
| --- | --- | --- |
| None | 41; 6 | 1,604; 99 |
| Scans | 61; 11 | 2,892; 786 |
| Short scans | 136; 8 | 2,404; 126 |
| Exports | 85; 7 | 1,168; 131 |
| SQL | 20; 35 | 213; 207 |
| All four | 152; 17 | 542; 121 |

**Test.** `ScanFloodTest`.

## What remains

- **The two misses are not explained.** Beside the exports, acknowledgements stopped once for 3.5 s. Runs without a flood had such stops of 2 to 7 s on that disk, but the exports' files also add 20 to 40 MB/s to a node's writes.
- **The collector.** A node with a heap of 2 GiB, of which 70% were in use after a collection, had allocation stalls of up to 520 ms beside all four floods. Its page p99 was then 361 ms, and a commit took 2.3 s.
  With 4 GiB it had none, a page p99 of 17 and 29 ms, and a visible p99 of 194 and 534 ms. The run at 80M had no log of the collector. Pausing scans at a full heap was not built: ZGC normally starts at 92%, and scans that wait for it would also delay its start.
- **Other processes.** The budget counts only the node's own threads. Where others took the idle cores, a safepoint waited up to 196 ms beside a flood, presumably for a low-priority thread.
  In the only run of the final version, others took 44 to 64% of the node's cores, and commits needed 2.7 s without a flood. Beside all four they needed 6.7 s, at a page p99 of 289 ms, with allocation stalls even at 4 GiB; 2 of 65 scans reached their timeout.
- An export sends nothing before it has read all its rows, so a client with a short timeout discards that work.

## On three machines

**Question.** Do commits still stall beside floods at 80M events when each node has its own disk and processors? One machine cannot say, because its nodes, the lake and the exports' files share one disk.
The smallest cluster for that has the deployment guide's three machines, three for MinIO and one for the generator. That is also where [release 4 lost a third of its events](large-history.md#release-4).

**Answer: they stall, and the peak did not hold there.** One run at 3c9425fd's code, with `--url`, `--warm-up 120s --duration 60s` and heaps of 8 GiB. The steps ran in this order on one growing lake. The final state equalled the model in 47,650,450 groups.

| flood | tiles refused; failed, of 1,200,000 | events/s | commits/s | visible p99, s | taken by the host, %: of the nodes; of the generator |
| --- | --- | --- | --- | --- | --- |
| None | 431; 290,613 | 84,203 | 7.1 | 15.7 | Up to 42; 53 |
| Scans | 1,740; 223,505 | 83,392 | 2.9 | 19.1 | Up to 41; 52 to 56 |
| Exports | 25; 178,932 | 85,401 | 5.7 | 16.5 | Up to 13; 16 to 53 |
| SQL | 3,187; 24,737 | 85,797 | 1.7 | 12.7 | Up to 13; not read |
| All four | 9,061; 4 | 73,909 | 1.4 | 13.1 | Up to 12; not read |
| Short scans | 1,954; 0 | 71,598 | 1.6 | 22.7 | Up to 29; not read |

**The host spoiled the first three steps, but does not explain the last three.** There the generator's lag was at most 27 ms at p99, the leader never changed, and no node had an allocation stall. The warm-up, without a flood, had a visible p99 of 2 to 5 s in its second minute.

The cause was not established, and no step without a flood ran at the end. The buckets took 0.6 to 0.8 cores of a node in the first step, and 1.0 to 1.6 while they caught up after the last, beside 0.4 to 0.8 for scans.
By then a node had 10 GB of indexes and segments for 6 GB of page cache, and had read 13 GB from its disk. So the likeliest cause is that the buckets wait for the disk, while the budget sees idle processors and gives them to scans, which evict more of the index.
A budget that also falls with the lag of the views would test that. [With separate roles](beyond-memory.md) and no flood, eight such machines held the peak on 600M events.
