# Backpressure by age

## Problem

Release 1 admitted 250 ms of rows at the recent apply rate, and at least 50,000. That failed at both ends.

- A slow cluster never filled the window. Six cold nodes on 2 cores took 2,000 events/s, and answers lacked a commit that was over 10 s old.
- On a busy object store a commit takes over 250 ms to become visible even without a queue, so the window limited bursts ([scale.md](scale.md)).

## Options

| option | verdict |
| --- | --- |
| A window of 1 s | Gave 806,000 to 916,000 events/s on MinIO, but lets one replica trail another by 1 s, and a read that changes nodes gives up after 0.9 s. |
| The smallest recent delay plus 250 ms | Reasoned only. Under a standing queue the minimum creeps up, and the idle delay is not that of a busy store. |
| 1 s behind the log, and 250 ms between replicas | Chosen. The cost: where the merge is the bottleneck, a client that reads its own write during a burst waits up to 1 s, and can get 503. |
| Also hold ingest while the oldest invisible event is over 1.5 s old | Chosen. Held requests form larger commits, which is what a cluster needs whose cost is per commit. |

The age alone is no bound: 50,000 rows enter within 1.5 s, and take 25 s at 2,000 rows/s. So that floor halves twice a second while the age is
exceeded, and a group of requests is limited by the window too. The first version still reached 13.6 to 14.2 s in the model below. A large commit
becomes visible all at once, so one sample showed 20 times the real rate. A sample now lasts until some rows have become visible.

## Results

`AdmissionWindowTest`'s model, with unlimited offered load, after the settling time given there:

| capacity, rows/s | fixed delay | admitted, rows/s | worst time to visibility |
| --- | --- | --- | --- |
| 1,000,000 | 50, 400 or 700 ms | 1,000,000 | 1.04 s |
| 10,000 | 50 ms | 10,000 | 1.5 s |
| 2,000 | 50 or 400 ms | 1,950 and 1,900 | 3.0 and 3.4 s |

The production code in the simulation, where processors take no time: four ingest nodes, two of which merge and serve, were offered 1,000,000
rows/s in requests of 10,000. One seed, seconds 5 to 15. The worst time to visibility was the same with both rules, within 25 ms.

| mean time of a store read | release 1's rule, rows/s | new | worst time to visibility |
| --- | --- | --- | --- |
| 30 ms | 999,000 | 993,000 | 0.14 s |
| 100 ms | 767,000 | 977,000 | 0.5 s |
| 200 ms | 416,000 | 524,000 | 1.0 s |
| 400 ms | 184,000 | 172,000 | 1.8 s |

By arithmetic, the 8 groups of 20,000 rows that a node has in flight limit the third row. Three real nodes with 150 to 250 ms added to each store
operation took 111,000 and 82,000 events/s with the old rule, and 96,000 with the new. That was on a busy machine, at a load average of 70 to 360,
and decides nothing. The bursts on real machines and the `ingest-burst` drill were not repeated.

## What remains

A request is atomic, so one that takes over 10 s to apply is invisible for that long. After a quiet period the floor is back at 50,000 rows, so the
first burst on a cluster that applies under 5,000 rows/s still exceeds 10 s.
