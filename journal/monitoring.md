# Metrics, logs and the release archive

All figures are from an AMD EPYC guest on which other work kept the load average between 30 and 50. So they are processor times
where possible.

## Recording a query's latency

A tile takes a few microseconds on its event loop, so recording it may take tens of nanoseconds and must not share a cache line
with the other loops. `RequestMetricsBenchmark`, three alternating runs, the last two rounds of each:

| design | 1 thread, ns | 4 threads, ns |
| --- | --- | --- |
| Two `System.nanoTime()` calls alone: the floor | 57 to 59 | |
| The Prometheus client's `Histogram`, classic buckets, no exemplars (commit "Add operational metrics and store the last verify result") | 96 to 132 | 175 to 294 |
| `LatencyHistogram`: one `LongAdder` for each bucket and one for the sum | 73 to 95 | 75 to 103 |

The client's histogram gets slower with more threads; it keeps the sum and the buckets consistent in a scrape, which nothing here
needs. Plain arrays for each event loop were not tried: they could save at most the 16 to 46 ns above the floor. Store operations
take at least tens of microseconds, so they keep the client's histogram.

`LatencyHistogram` and its benchmark were later removed. Its gain of 0.1 to 0.2 µs is under 1% of a tile, which no run of a node resolves.

## Where the last `verify` result lives

| option | why not |
| --- | --- |
| In the memory of the node that `verify` called | A restart loses it, and nodes disagree. |
| An object in the lake that `verify` writes | `verify` would need write access, and every node another poll. |
| A Pushgateway or a text file | One more thing to run, and `/v1/status` could not show it. |

It is a log command, like a tag. Only the last result would hide a mismatch that a clean run replaces between two scrapes, so the
state also counts mismatches. A run that could not compare is not stored, or it would replace a mismatch too.

## One visible snapshot

`/v1/status` used the progress that each node had last reported, even a silent one, and `/metrics` asked the query router. So status
could name a snapshot that no live node served. Both now ask the router.

## The logging backend

Processor time of the main thread up to its first line, in a program that does nothing else, five alternating runs:

| backend | ms |
| --- | --- |
| `slf4j-simple`, which cannot write JSON | 43 to 51 |
| Logback with an XML file and its `JsonEncoder` | 266 to 291 |
| Logback configured in code, with our layout | 188 to 211 |

Logback's encoder also writes the time as a number and the fields as a list of objects, which is awkward to query. The last row
includes loading Jackson and opening the server's jars, which a node does anyway. From launch to listening, a node took 1.40 to
2.08 s before the change (median 1.88) and 1.48 to 2.67 s after it (median 1.82): the difference is below the noise.

## The archive

Two builds of one commit in different directories and time zones gave the same SHA-256. With umask 077 they did not, because the jar
plugin records file modes. Setting the umask in `bin/build-release` was not enough, since resources keep the modes of the checkout, so
the docs state the condition instead.

## Following the deployment page

Three nodes ran from the archive as an unprivileged user, with the unit's command line, a secret, a lake in MinIO, and Prometheus 2.42
with the example configuration. It was one machine, on loopback and without systemd; the unit itself has only been through
`systemd-analyze verify`.

| step | result |
| --- | --- |
| 40,000 events, 19,000 of them stale | `snaproll_stale_events_total` summed to 38,000: two replicas. A scrape had 322 samples. |
| MinIO killed for 80 s | `SnaprollNoLeader` and `SnaprollAnswersStale` fired, and were gone 8 s after its restart. |
| A node's disk deleted; then the derived data and every disk | The nodes became ready, and `verify` was clean. |

It found two faults. The sequencer logged 394 failed appends in those 80 s; it now uses `FailureLog`. And every node stopped being
ready, so a load balancer would have dropped all of them although they still answered; the page now says to let it fail open.
