# The main job on 80 million events

**Problem.** The published figures came from 6M events of history, which is six minutes of a day of 1.5 billion. An independent tester ran the same benchmark on 80M, and it passed at no rate.

```sh
BENCH=(bin/snaproll bench --workload normalized --node-java-options '-Xms8g -Xmx8g -XX:+AlwaysPreTouch' --warm-up 60s --profile)
JAVA_OPTS=-Xmx40g "${BENCH[@]}" --history-events 80000000 --query-rate 20000 --duration 60s --skip-verify
```

## The limit

It is counted, not measured, from [that of data on the heap](normalized-time.md#the-limit), with 100 ns for a cache miss.

| part | on the heap | in mapped files | how it was counted |
| --- | --- | --- | --- |
| A tile | 18.6 µs | 19.6 µs | Netty's fixed body, and about 24 cache lines in four layers, in three dependent steps |
| An event on three nodes | 4 µs | 6 µs | Two replicas with three lookups of three misses each |
| Tiles/s on 12 cores beside 87,000 events/s | 630,000 | 585,000 | |

Beyond the page cache, the amendments of old orders add about 30,000 reads of 4 KiB a second, or 0.3 cores. So the size of the history should cost under a tenth.

## Release 4

The tester's runs of 9ec6216a. One idle machine of 32 cores, three runs each, alternately:

| history | groups | highest passing tiles/s | at the first step |
| --- | --- | --- | --- |
| 8M events | 7M | 204,067; 219,100; 226,617 | 150,000/s: page p99 20 to 25 ms |
| 82M events | 46M | 0; 0; 0. The search ended at 1,768/s | 20,000/s: 5 to 7% refused |

Three machines of 4 cores and 16 GiB with a lake on MinIO, one run each, at 20,000 tiles/s and 87,000 events/s:

| | 8M events | 82M |
| --- | --- | --- |
| Tiles refused; failed | 0; 0 | 5.6%; 5.5% |
| Events/s acknowledged | 86,800 | 60,700 |
| Send to visible p99 | 0.7 s | 22 to 54 s |
| Cores: user; kernel; idle, % | 45 to 47; 24 to 26; 22 to 28 | 64 to 66; 24 to 25; 2 to 4 |
| Cores of a node in scans | Under 0.12 | 0.71 to 0.90 |
| Rollups of a node: heap; segments | 1.1 GB; 0.45 GB | 2.3 GB; 1.7 GB |

There, once each: a node with an empty disk was ready after 207 s, while the leadership changed 14 times; the first tile after a kill of all nodes took 18 to 20 s; and `verify` of 109M events had not ended after 480 s.

## The table before any change

At dc6af9d1, one run on 32 cores that other work shared; the nodes had priority on their 12. The final state equalled the model in 46,280,669 groups. The workload is a steady stream, so the table has requests in place of phases.

| | 20,000 tiles/s and 87,000 events/s, for 60 s |
| --- | --- |
| Answered; the limit | 18,827 tiles/s, with 5.5% refused and 0.4% failed; 585,000 |
| Processor time | 360 µs a tile, and 58 µs an event in the step without tiles |
| Typical request; slowest 1% | A tile in 2.1 ms; no answer. Visible in 545 ms; 3.1 s |
| Cores: computing; in the kernel; idle for the disk; otherwise idle | 89 to 91%; 7 to 8%; 0; 1% |
| Spread of the nodes | 3.9 cores each: no node is last |
| Cores of all nodes | Scans 4.7, buckets 2.2, event loops 1.9, applying changes 0.9, collector 0.6 |
| Why the slowest were slowest | Over half of the top products got no answer. The other types had a p99 of 104 to 113 ms, while about 65 threads of the three nodes waited for a core |

**Conclusion.** The machines were busy. In 30 s of Flight Recorder, 813 of the 820 samples of the scan threads were in the ranking of one seller's products, which reads all of its series once the table is evicted.

## What followed

| change | gain by itself |
| --- | --- |
| [One ranking for the heap and segments](seller-rankings.md) | With the next row, from no passing rate to 156,088 tiles/s on the shared machine. Scans fell from 4.7 cores to 0.08 |
| [One budget for all scans](scan-budget.md) | Not measured alone at this size |
| [The most read tables stay on the heap, and reads of segments overlap their misses](evicted-tables.md) | 15 to 40% of a read of an evicted table, in a microbenchmark |
| [Fewer dependent misses in the joins' trees](event-cost-on-a-large-history.md) | A fifth of the buckets' time in a replay; about a tenth in the runs below |
| [Exports by shards](large-exports.md) | `verify` from 257 to 64 s |
| [Restores](restore-at-size.md), [leadership](leadership-under-overload.md), [readahead](segment-readahead.md) | They change no figure of a run without faults in memory |

## The table after the changes

9ec6216a alternately with feb16e9d, on an idle guest of 32 vCPUs, with the generator of the latter and new seeds. Release 4 only held 20,000 tiles/s for 20 s, and failed that. The new commit searched with `--start-rate 160000 --warm-up 90s --duration 10s`, and its cells are those of the highest passing step.
Every final state equalled the model, except that release 4's first run reached a timeout before that check.

| | release 4 | after |
| --- | --- | --- |
| **Highest passing tiles/s** | None; none; none | **99,636; 201,635; 217,671** |
| The limit, and the median's distance | 585,000 | 585,000; 2.9 times |
| Time that the vCPUs waited for the host, s | 30; 1; 1 | 22; 2; 2 |
| Tiles refused or failed | 5.3; 5.1; 5.9% | 0 |
| Processor time for a tile, µs | 363; 385; 371 | 31; 34; 30 |
| For an event, in the step without tiles | 63; 53; 58 | 61; 48; 51 |
| Page p50 and p99, ms | 8 to 14, and no answer | 1.7 and 18; 8.4 and 92; 11 and 89 |
| Visible p50 and p99, ms | 3,699 and 9,576; 454 and 694; 693 and 2,636 | 225 and 327; 286 and 468; 275 and 463 |
| Cores: computing, % | 92 to 93 | 52 to 57; 65 to 68; 66 |
| In the kernel | 7 | 15 to 17; 25 to 26; 25 to 27 |
| Idle for the disk; otherwise idle | 0; at most 1 | At most 1; 27 to 31, 6 to 9, and 7 to 8 |
| Spread of the nodes | 1% of their cores | At most 5%: no node is last |
| Cores of all nodes: scans; event loops; buckets; applying changes | 5.4 to 5.7; 1.8; 1.8 to 2.0; 0.6 to 0.8 | Under 0.12; 4.2 to 7.0; 1.7 to 1.9; 0.8 |
| Why the slowest were slowest | Top products were not answered | Every type waited for its event loop: top products had the p99 of all tiles |

| run | steps, in thousands; failed ones in parentheses |
| --- | --- |
| 1 | (160), (138), (103), 57, 80, 91, 97, **100** |
| 2 | 160, 186, (250), (218), **202**, (210) |
| 3 | 160, 186, (250), **218**, (234), (226) |

**The first run is not explained.** It failed three steps in a row, and a search never goes above a failure; its highest step left 30% of the cores idle. The host delayed it, but only the summary of its log was kept, so a stall of the system is not excluded.

**Ten minutes at the peak.** One run of 0354396d on the development machine, which was nearly idle, from 82M to 137M events: 19,996 tiles/s with none refused or failed, and 87,028 events/s. Page p99 was 4.3 ms, and visible p99 307 ms.
The last 10 s had a visible p99 of 1.9 s, when the disk was 94% full; all others were under 0.5 s. The final state equalled the model. On [three small machines](scan-budget.md#on-three-machines) the same load did not hold.

## 6M events

9ec6216a alternately with 1f569e91, which has the first version of each change to rankings, scans, eviction and joins. Steps lasted 10 s, and all final states equalled the model.

| | release 4 | after |
| --- | --- | --- |
| Normalized tiles/s, from 170,000 | 222,757; 214,238; 248,314 | 239,795; 190,400; 256,833 |
| Standard tiles/s, from 220,000 | 332,370; 332,370; 332,370 | 332,370; 299,297; 266,223 |
| Time that the vCPUs waited for the host, s | 14; 6; 4 | 4; 53; 133 |

**The standard workload's median is 10% lower,** but only in the two runs that the host delayed, so this shows neither a loss nor its absence. Side by side on single nodes, an event of that workload later took 12.2 µs on release 4 and 12.3 µs.

## What stands in the way

- **315,000 tiles/s: processor time.** The events take over 4 of the 12 cores in the step without tiles. With a tenth idle, a tile must then cost 21 µs. It costs 30 to 34, of which the kernel has 14, and [the rest is flat](tile-profile.md#the-request-path-at-80-million-events). Even free events would leave it only 34.
- **An event** takes eight times its limit, [mostly in work that replicas repeat](event-cost-on-a-large-history.md).
- **An evicted table** still costs [2.5 to 11 times the heap's time](evicted-tables.md), and a distinct count over a range grows with the days of the history.
- **Floods, and the loss of a node,** miss 3 s of visibility: [scans](scan-budget.md#what-remains), [restores](restore-at-size.md), [500M events](beyond-memory.md). 1.5 billion events were not run.

**Not tried at this size:** huge pages. A dependent miss in 2 GiB took 438 to 523 ns here without them, and 283 to 327 with them. ZGC's heap cannot have them on these guests, and [earlier runs](tile-profile.md#collectors-and-huge-pages-again) gained 1 to 2%.
