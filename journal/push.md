# Subscriptions

**Problem.** 40,000 dashboards that poll each second cost 40,000 pages a second, changed or not. A page should arrive within 1 s of a commit, and the work should follow the changes.

| option | why not |
| --- | --- |
| Read every page at each interval | 100,000 reads a second at 400 ms, on an idle lake too. Not built. |
| Apply change records to each page's rows | A second engine for limits, distinct counts, extremes and errors, whose defects are wrong answers. Not built. |
| **Use change records only to decide when to read** | Chosen. A defect can delay a page, but its content is that of an ordinary read. |

Every serving node already receives the records of all shards. The apply thread passes a reference to a bounded queue. A background thread looks up the view and the value of its shard dimension.
A snapshot that was spilled or dropped outdates every page. Equal pages are read once, at most every 400 ms, and a digest suppresses equal answers.

**Measured.**

| run | result |
| --- | --- |
| 7,680 subscriptions of two queries on an idle node with `-Xmx256m` | 8.7 KB of heap each with its connection, and 6.3 KB reserved. No read. The next got 429. |
| 1,000 through HAProxy, 5,000 events/s, load average 79 on 32 cores | Commit to push p50 19 ms and longest 425 ms, over only 45 commits of sampled pages. 3,314 checked answers equalled the model. |
| 40,000, 87,000 events/s, five attempts at load averages of 100 to 240 | **No latency was obtained.** Other jobs left a node under 2 cores, and four attempts missed their targets before any subscription. One held all 40,000 for a step with 85,000 events/s and no wrong answer, and was cut off by an outer timeout. The others did not open them all. |
| 40,000, on a guest whose host took about 60% of its time | It missed its target without subscriptions too. With them, a third or more of the tiles failed in some steps, and a timeout ended the run. Opening them took 128 s. Starved nodes do not shed subscriptions in favour of tiles soon enough. |
| 40,000, on a quiet guest, one run | Opened in 30 s, with no reconnect. Commit to push p50 109 ms, p99 426 ms, and one sample of 9,815 at 3.9 s, which is unexplained. 17,911 pushes/s; HAProxy took 2.7 cores. The final state equalled the model. |

The benchmark measures from each commit with a new order of a sampled seller. An event's `committed_at` would hide the commits that it combines.
With `ulimit -n` 20,000, a HAProxy holds 9,953 clients, so the benchmark runs five. A node reserved 8,192 descriptors, which left three nodes 35,000 connections; it now reserves a quarter.

**Wrong guesses.**

- A node that was unready for 3 s ended all its subscriptions. On starved nodes they moved in bulk: one had 8,893 while another had 2,366. It now ends them over 6 s. That gain was not measured, and opening 40,000 on starved nodes still takes minutes.
- A heartbeat had only the staleness. The snapshot of a quiet page then expires, and its CSV download would get 410, so a heartbeat names a later snapshot with the same answer.

# Changes of a view

Two exports are merged in their sort order, and the first is spilled before the second begins. That is exact for every measure, because it compares final values, but it costs the selected groups and not the changes.
Change records would be cheaper, but a pin does not retain them.

The merge first compared dimensions in column order. A table's current rows are sorted by their sort column and time, so unchanged rows were listed as deleted and added. `ChangeEndpointTest` has that case.

# The dashboard after a recovery from a copy

A copy has the lake's id and lower snapshot ids, so it looks like a node that lags. Dropping the session after a timeout would let a tab go backward on such a node.
The tab instead reads without its session. If that snapshot is lower, and `staleness_ms` says that it was the newest after the session's was seen, the lake has gone backward.
