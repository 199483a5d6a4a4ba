# One commit of all nodes in each interval

**Problem.** With operators, a snapshot passes 36 buckets and every shard, each with cold caches. [Each node spaced its own commits](write-path-with-operators.md#the-commit-interval) by 200 ms, so three nodes made 15 snapshots a second,
and an event cost them three times what it cost one. A group also ended at 20,000 events, so one node made 15 at 300,000 events/s.

## Options

| option | verdict |
| --- | --- |
| Only the leader waits | Not built. Every request would still write its own files, and every merge node would decode them. |
| A node times its next group from the last entry with events | Not built. One node that commits continuously, such as a loader's, would keep moving that time. |
| **Groups start at multiples of the interval on the wall clock, and the leader waits for the nodes that are due** | Chosen. The log and its rules do not change. A wrong clock only loses the gain, and adds at most a quarter of the interval to the other nodes' commits. |

The lengths are 50, 100 and 200 ms, so nodes that estimate different rates still coincide. Any other proposal ends the leader's wait. A periodic group may have 100,000 events.

## Gain

Three alternating runs on an idle guest, with 2,000,000 events of history. The new commit also had [the cheaper operators](operator-speed.md#the-second-pass), which change only the first row of threads, and cheaper compression.

| three nodes at 87,000 events/s | before | after |
| --- | --- | --- |
| Snapshots a second | 15 | 5.4 |
| µs an event | 61.7; 59.9; 61.6 | 47.1; 53.5; 51.2 |
| Key and operator buckets | 22.1 to 23.6 | 18.4 to 19.7 |
| Applying changes | 10.7 to 11.4 | 8.1 to 8.8 |
| Merge coordinator and sockets | 4.2 to 4.6 | 2.8 to 3.1 |
| Send to visible p50, ms | 163 to 164 | 192 to 203 |
| Page p99 at 100,000 tiles/s, ms | 804; 327; 322 | 23; 31; 60 |

The larger groups and the cheaper compression together, side by side on one node at 220,000 events/s: 18.3, 19.0 and 17.1 µs without them, and 16.9, 17.4 and 16.3 with them.
In the one run in which neither was near its limit, the large groups raised the visible p99 from 512 to 750 ms.

## Wrong guesses

- The earlier entry feared that larger steps would delay tiles. The cores that they free outweigh that.
- I expected the buckets to gain most. In a replay, snapshots of 60,000 events cost them as much as snapshots of 20,000; only the shards get fewer records, 1.48 instead of 1.72 an event.
- A third of the commits does not give a third of the cost. Most of the difference to one node is replication: the buckets run twice, and the shards three times.

**Open.** A node that gets under two requests in an interval suspends it, so many nodes that share few requests do not combine them.
