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
