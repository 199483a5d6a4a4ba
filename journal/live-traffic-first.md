# Live traffic first

## Problem

When a member was removed, the survivors' index downloads filled their links and took the warm connections, and answers went seconds stale
([real-machine-faults.md](real-machine-faults.md)). Without any fault, the acknowledgement p99 exceeded 200 ms in 17 of 60 seconds, which fits TCP's
retransmission timeout. The leader also packed and cleaned the lake beside its commits.

## Options

Only the chosen ones were built.

| option | verdict |
| --- | --- |
| A fixed rate for transfers | Right for one link speed only, and slows a restore on an idle link. |
| A rate that follows live latency | Bounds no queue until the feedback arrives. |
| **A window of bytes in flight that follows live latency** | The window is the most that can queue. A download's parts shrink with it. |
| A second `ObjectStore` for background callers | Every caller must choose. **The thread's priority** already has that information. |
| **Hedging** of reads, event files and log entries | A late attempt is harmless for these. It could restore old content of any other object. |
| The maintainer recorded in the log | A new command, although two maintainers are safe. **Each node derives it** from the heartbeats. |

The identity checks ran on virtual threads, whose carriers inherit the nice value of the thread that first needs them. They now have a pool for each priority.

## Results

Three nodes with every role, MinIO on tmpfs and the generators each had a shared virtual machine of 8 vCPUs. The load was 87,000 events/s and 4,000 tiles/s after
20M orders. A follower was killed three times, and each time a survivor took over 260 to 380 MB of index. The builds ran one after another. Answers were not checked in these runs.

| in the 13 s after each removal | release 1 | with these changes | a later build |
| --- | --- | --- | --- |
| Worst staleness of a survivor, s | 0.62, 1.96, 0.94 | 0.24, 0.20, 0.21 | 0.15, 0.15, 0.18 |
| Send to visible, p99 of the worst second, s | 1.19, 2.87, 1.27 | 0.31, 0.37, 0.37 | 0.59, 0.36, 0.21 |
| Until the slower survivor's new buckets were current, s | 12.7, 8.0, 9.9 | 8.6, 8.4, 7.6 | 10.3, 12.8, 8.9 |

Four concurrent downloads without live traffic, alternately: 50, 45 and 15 MB/s in release 1, and 43, 48 and 55 now. An earlier series gave 52 and 36 against 25, and was then
cut short by the end of its MinIO.

Without faults, the acknowledgement p99 exceeded 200 ms in 1 and 4 of 60 seconds, against 17 before and 10 in release 1. The leader made 50 commits a second instead of 48.
The pools, hedging, pacing and the move of maintenance were measured only together.

## What remains

- A node with only the `serve` role has no live store traffic, so its segment downloads are not paced, although its changes arrive on the same link.
- A node does not see what its transfers do to other nodes' latency.
- In a bridge partition two nodes may pack the same snapshots.
