# The write path beside operators

The goal for [the normalized workload](../docs/benchmark.md#the-normalized-workload) is 285,000 events/s on one node of 4 cores, or 14 µs for each event. Of those, 4 µs were
meant for the path from the request to the key buckets' output, with the storage of all buckets. **Both are missed:** that path takes about 10 µs, and the node 25.

"Idle machine" is a 32-vCPU guest with the full history, one run each. "Busy machine" is 4 pinned vCPUs of a guest at a load average of 100 to 250, with 0.9M events of history and
70,000 events/s. Other processes took a third to a half of those cores, so only processor times and shares of a profile are given for it.

## Profile and roofline

One node on the idle machine, in µs for each event. "Before" is at 77,000 events/s, the highest rate that passed. "After" is at 100,000, with a third of the cores idle, and lacks the last three
changes below. The operators, the apply and the shards' checkpoints were tuned between the two runs too. The bounds are estimates.

| threads | work | bound | before | after |
| --- | --- | --- | --- | --- |
| `http` | Copy 160 bytes twice; 50 requests and 50 probes a second | 0.1 | 0.8 | 0.7 |
| `parse` | Scan 160 bytes, store 7 values, evaluate 2.3 flows | 0.3 | 1.25 | 1.0 |
| `ingest-write`, `log`, `log-write` | Encode, compress and sync 35 bytes | 0.2 | 2.5 | 0.6 and the log, which is below 0.3 |
| `merge`, `merge-live`: key buckets | Decode, 8 overlapped cache misses, a read for 14%, encode 2.3 rows | 0.7 | About 3.5 | About 2.6 |
| `merge-flush` | Compress 130 bytes of changes, write 4 entries | 0.5 | 1.3 | 1.45 |
| `index-compaction`, `index-checkpoint` | Rewrite those entries twice, and upload them | 0.5 | 1.15 | 1.4 |
| `maintenance-pack` | Decode twice, encode once | 0.4 | 0.4 to 1.4 | 0.9 |
| Collector | | | 1.9 | 1.05 |
| **Node** | | | **37** | **25 to 26** |

No method of this path has over 2% of the node's time. The largest is the system call that reads a block of a run, at 3% with the operators' reads.

## Changes

| change | gain by itself |
| --- | --- |
| Commits up to 200 ms apart | Busy machine, side by side, by sending 10 requests a second instead of 50: 31.9 to 27.0 µs without the compilers, at 28.5 and 9 commits/s. So a commit costs about 16 ms. |
| Operator steps on all workers | A step under 4,096 rows ran on the coordinator, but an operator's row costs four times an event. That thread used 0.91 cores while a quarter of the node was idle; now it uses 0.04, with the change above. |
| Directories of runs from `aligned_alloc` | Closing a shared arena is a handshake with every thread. There were 12 a second, of 7 ms on average and at most 319 ms. Not timed alone. |
| One validation for each shared flow, and a cache of the tables that alternate in a request | The parser alone, side by side: 1,244 to 887 ns a row, with direct reads of columns in flows. Validation fell from 2.2% to 1.1% of the node. |
| UUIDs converted 8 digits at a time | None that a profile shows: 0.9% and 0.8% of the node. The time is the cache miss on the text. |
| A subscriber's records selected without reading the others; buffers of row changes sized in advance | 0.5% to 0.1%, and 3.5% to 3.1% of the node. |
| zstd level -3 for the row changes of key buckets | On stored segments, 5.2 to 3.1 ns a byte, at 78% of the raw size instead of 71%. |
| Replaced rows marked when they are replaced, instead of a second lookup of every row | That lookup was 0.4% of the node. Not timed alone. |

## The commit interval

A commit passes 36 buckets and every shard, each with cold caches, and a larger one also combines more changes of a hot key. The interval applies only to lakes with operators, because the
standard workload's commits cost 3 ms and its events are visible in 35 ms. On the idle machine the median time from send to visible rose from 74 to 242 ms.

The first version waited only while earlier snapshots were invisible, which delays nothing. It was dropped: on three nodes each gets a request every 60 ms, and the views lag by about as much, so it would have combined none.

A writer that waits for each acknowledgement gains nothing from an interval, and would be limited to 5 requests a second. A node cannot tell such writers from an independent stream without waiting, so it waits, and
suspends the interval after three groups that did not grow in its second half. In a model of ten minutes such writers lose under 2% of their commits. One writer with 5,000 events a request and one view, side by side on the busy machine, lost 13% in its first 20 s and 4% in the next.

Each node has its own interval, so three make 15 commits a second. A common one would save more, but its larger steps would delay tiles for longer; it was not tried.

## Not kept

| attempt | result |
| --- | --- |
| G1 with huge pages | Busy machine, side by side: merge 10.8 against 11.5 µs, and the node 30.2 against 30.5. On the idle machine G1, huge pages and compact headers each gained at most 5%. |
| Blocks of 1 KiB instead of 4 for long entries | No change: 6.5% of the node in lookups. The guess that pages are long was wrong; their entries have 20 to 45 bytes. |
| Faster zstd levels for the changes of operator buckets | Level -3 takes 5.1 ns a byte instead of 6.3, for 24% more bytes. |
| Passing parsed rows to the same node's merge | Not built. Decoding is 0.8% of the node, and only a third of that on three nodes. |
| Skipping the validation of flows that cannot fail | Not built. It would save at most 1% of the node, and a flow that is wrongly taken for safe lets a committed row stop every merge. |

## What stands in the way

- The operators, the apply and the shards' checkpoints take 13 µs by themselves.
- A node wrote 900 bytes and allocated 12 kB for each event. Halving the first needs fewer or smaller entries in the arrangements; the second is spread over more than 40 sites.
- Below saturation, the tail of the time to visibility came from the heap's growth: threads waited up to 170 ms for ZGC to commit a page of memory that the guest had never touched.
