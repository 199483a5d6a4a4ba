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
