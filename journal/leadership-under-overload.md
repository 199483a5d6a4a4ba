# The leadership moved because every node was slow

**Found by** an independent tester. Beside a node that restored 105M events, the leadership changed 14 times in 51 s. With [five empty readers](empty-readers-stop-commits.md) on a slow link it changed about 20 times in 100 s.

**Cause.** Every timeout was absolute. A leader that had not seen the log's end for 2 s handed over to any node that had at that moment, and followers claimed 0.2 s after one late heartbeat.
When all nodes share the delay, each successor meets the same timeout, and each change stops the commits again.

**Fix.** A leader steps down only to shut down, to drain or for a better-placed node. A follower extends its timeouts by four times the amount by which its *own* delays of the last 10 to 20 s exceed 0.35 s (`ObservedDelays`).

| the leader | the follower's delays that count | extension, at most |
| --- | --- | --- |
| Is silent | Its own stalls | 4 s |
| Answers late, or reports that it cannot use the lake | Its stalls, its small requests to the store, and its round trips to other followers | 20 s |

A follower without such delays claims as early as before, and the votes of the others are not delayed. So the least affected node takes over. No message changed.

| option | verdict |
| --- | --- |
| Longer fixed timeouts | A dead leader would be replaced later. |
| Double the timeout after each change | A second real fault soon after the first would be handled slowly. |
| Report latencies in the heartbeats, and derive one timeout from them | At the start of a slow period, the first node to finish a request would claim before the reports arrive. |
| Extend only the time for which the leader must have failed | Built first. With round trips around the timeout, the leader was late for 4 to 6 s by chance: 2 and 3 changes in two of five seeds. The timeout of the round trip now grows too. |

**Test.** `OverloadScenarioTest`. Changes of the leader in 60 simulated seconds, under five seeds:

| fault on all nodes | before | after |
| --- | --- | --- |
| Each step of a store request takes 0.1 to 0.9 s | 17 to 19 | At most 1 |
| Messages queue for 0.2 to 0.7 s | 5 to 15 | At most 1 |
| The nodes stall for 1.6 s in turn | 19 | At most 1 |

The same class bounds the failover when only the leader is slow, and when it dies after a store outage and a follower's pause.

**Cost.** If all followers have stalled for over 1.35 s in the last 20 s, a dead leader is replaced 4 s later. A leader that loses only the store within 20 s of an outage of all nodes is replaced up to 20 s later.
A node whose store requests all take over 2 s still cannot claim.
