# Several cold nodes on 2 cores

## Problem

`ElasticityTest` (four nodes with all shards) and `HotSellerExpiryTest` failed on machines with 2 vCPUs: commits stayed invisible for over 10 s.
No answer was wrong. With C1 only, the second test passed, so C2 was the suspect.

Each run below had its own pair of cores on a busy 32-core machine, up to ten runs at once. Only runs of one round compare well.

## Profile

Of the first 143 processor seconds of `ElasticityTest`, the test's JVMs took 34, the nodes' C2 threads 20, their C1 threads 14, HTTP 20 and the
cluster transport 12. The lake is too small for a warm-up or a class archive, so neither ran.

Flight recordings of 30 s in `HotSellerExpiryTest` showed priority inversions around the threads at nice 10:

- Each JVM spent 12 to 18 s in handshakes with all threads, and up to 2.6 s in one. A handshake waits for preempted threads. Of that, 5 to 11 s came from
  index compactions, where `DirectoryCache` closes a shared arena under its lock. Flushes waited up to 2.9 s for that lock.
- On one node `ingest-write` waited 1.1 s in all for `SecureRandom`, which `merge-flush` held. `DirectoryStore` uses it to name temporary files.

## HotSellerExpiryTest

Every completed run passed, the baseline too. Staleness is the worst of the first minute.

| round | variant | refused, % | commit gap, s | staleness, s |
| --- | --- | --- | --- | --- |
| 1 | Baseline | 9.3 | 5.7 | 4.6 |
| 1 | C1 only | 5.5 | 3.5 | 3.4 |
| 1 | C2 thresholds times 15 | 13.1 | 8.7 | 4.1 |
| 1 | C2 thread at nice 10 | 14.1 | 5.6 | 3.9 |
| 1 | Both, and `Tier3DelayOn=1` | 10.6 | 6.1 | 4.7 |
| 2 | Baseline | 9.5 | 7.2 | 7.0 |
| 2 | C2 thread at nice 19, `Tier3DelayOn=0` | 19.8 | 9.1 | 4.8 |
| 2 | Less inlining, `Tier3DelayOn=0` | 9.7 | 9.7 | 4.9 |
| 2 | Serial collector | 5.6 | 5.0 | 6.5 |
| 2 | The last two together | 6.4 | 6.7 | 3.7 |
| 3 | Baseline | 6.9 | 5.6 | 4.4 |
| 3 | Baseline with the flight recorder | 14.4 | 4.0 | 5.0 |
| 3 | C1 only | 10.1 | 6.6 | 3.6 |
| 3 | C1 only, serial collector | 5.7 | 2.9 | |
| 3 | No branch and cast profiles; stopped before its end | | | 16.0 |
| 4 | Baseline | 11.3 | 8.2 | 6.7 |
| 4 | **Background threads at nice 0** | 8.2, 8.5 | 6.7, 7.1 | 4.3, 3.3 |
| 4 | At nice 3 | 7.9 | 8.4 | 5.0 |
| 4 | Automatic arenas in `DirectoryCache` | 10.1 | 6.5 | 6.9 |
| 4 | Nice 0, automatic arenas | 6.7 | 7.1 | 3.3 |
| 4 | Nice 0, C2 thresholds times 15 | 16.2 | 7.8 | 3.4 |
| 5 | Baseline | 20.9, 17.0, 16.7 | 10.9, 9.5, 6.4 | 4.6, 4.1, 5.0 |
| 5 | **Nice 0** | 11.0, 12.7, 9.1 | 5.4, 5.2, 4.8 | 3.8, 3.9, 4.0 |

## ElasticityTest

The first five rows ran together, and the last later. Figures are of the first minute. A run that was stopped early has no verdict.

| variant | rows committed | staleness, s | result |
| --- | --- | --- | --- |
| Baseline | 28,000 | 14.9 | **Failed** at 41 s, with a commit gap of 28 s; restarts took 63 to 139 s |
| C1 only | 77,000 | 5.7 | Passed; gap of 4.1 s; restarts took 23 to 39 s |
| C2 thresholds times 15 | 69,000 | 7.5 | Passed; gap of 9.4 s; restarts took 63 to 97 s |
| C2 thread at nice 10 | 58,000 | 7.3 | Stopped |
| Both, and `Tier3DelayOn=1` | 57,000 | 8.6 | Stopped |
| **Nice 0** | 84,000, 102,000 | 5.6, 5.5 | Stopped after 6 and 4 minutes; one restart took 101 s |

Four more cold starts of each ran together for 95 s, and showed **no gain**. The worst staleness was 6.2, 9.2, 8.0 and 6.4 s for the baseline,
and 9.2, 6.0, 9.4 and 7.2 s with nice 0. They committed 49,000 to 78,000 and 71,000 to 85,000 rows. This test can therefore still fail on 2 cores.

## Choice

With fewer than 4 processors, background threads keep normal priority. The guess that a later or slower C2 would help was wrong for `HotSellerExpiryTest`,
presumably because code then stays longer in the profiled tier. C1 alone would cost a warm node throughput, and the serial collector would add pauses;
neither cost was measured.

The cost of the choice: on such a node, long scans and exports compete equally with tiles. That was not measured either. The margin remains small,
`ElasticityTest` has not run to its end with the change, and the baseline's gap of 28 s has no profile.

## Limits that do not depend on speed

Compiler options only moved the margin, so two rules now protect the limit. `VisibilityScenarioTest` scripts both.

- Admission cannot recall a commit that it admitted before the cluster slowed down. Such a commit's acknowledgement waits while the views are over 1.5 s stale, for at
  most 5 s. Waiting for visibility always would add it to every acknowledgement, and waiting without a limit would hide durable commits while the views are down.
- A read that is over 10 s stale is refused if the node has known of a later snapshot for 5 s. Refusing by staleness alone would fail tiles during and just after an outage of
  the lake. While a merge node is down or the node is partitioned, reads continue too.

`DirectoryCache` now closes its arenas on another thread, and `DirectoryStore` names temporary files with a counter. Neither gain was measured by itself.

With all four changes, each run pinned to 2 cores of a busy machine:

| test | result |
| --- | --- |
| `HotSellerExpiryTest` | Passed 3 of 3, in 261, 218 and 179 s |
| `ElasticityTest`, four nodes with all shards | Passed 2 of 2, in 10 to 11 minutes |
| Its other four cases | No verdict: their nodes were killed for lack of time |

In one of the passes, an answer was 10.2 s stale, acknowledgements paused for 14.3 s without a fault, and restarts took 46 to 106 s. So the rules are no proof: a node that has not
learned of a later commit still answers. No baseline ran beside these.

## On guests of 2 vCPUs

The unchanged tests at 5bbdd81, each case on its own AMD EPYC guest. Every completed run passed. A third run of each `ElasticityTest` case was stopped
for lack of time, and its output was not read. No baseline ran beside them.

| test | run | seconds | without a fault: refused, % | p99, s | commit gap, s | stalest answer, s |
| --- | --- | --- | --- | --- | --- | --- |
| `HotSellerExpiryTest` | 1 | 250 | 12.5 | 12.4 | 9.7 | 13.3 |
| | 2 | 289 | 14.6 | 21.4 | 11.9 | |
| | 3 | 197 | 13.6 | 21.1 | 10.4 | |
| `ElasticityTest`, four nodes with all shards | 1 | 1,091 | 2.4 | 10.7 | 11.3 | 17.8 |
| | 2 | 808 | 1.2 | 6.2 | 7.1 | 16.0 |
| `ElasticityTest`, four nodes with 2 replicas | 1 | 1,249 | 8.7 | 19.8 | 8.5 | 25.1 |
| | 2 | 1,014 | 10.0 | 18.8 | 11.4 | 19.6 |

The last column is the highest `staleness_ms` of the progress lines. It exceeds 10 s without a violation, because the checker counts from the acknowledgement to the sending
of the read, and exempts drains and restarts. Those are over 85% of `ElasticityTest` here: a restart took 74 to 216 s.
