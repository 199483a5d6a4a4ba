# The cost of an HTTP/1.1 request

This continues `serving-path.md`. In a cluster, the kernel and Netty took 22 to 25 µs of a tile, against 16 to 17 in a saturated fixed-body
server and 11 to 13 for the kernel alone.

## Where the difference was

A profile of one node's event loops at 60,000 tiles/s on a busy machine, before the changes. The last column is at 90,000 tiles/s on
an idle guest, and averages over the settings of the next section, so it understates the gain in Netty; the kernel's rows differ by the machine.

| µs for each tile | floor | before | later |
| --- | --- | --- | --- |
| `send` of 2.3 KB | 9: on loopback, half of it is the receiver's TCP input | 10.5 | 8.9 |
| `recv` | 1.7 | 2.5 | 1.7 |
| `epoll_wait`, with sleeping and waking | 0.5 when saturated | 1.3 | 1.5 |
| Netty | Under 1 | 6.2 | 2.5 |
| `api.http` | Under 1 | 1.3 | 1.3 |

Netty's share was not parsing, which took 1.3 µs. It was spread over trivial methods that are the first to read one of a connection's
objects: `IntObjectHashMap.indexOf` 0.48, `handle` 0.35, `fireChannelRead` 0.31, `executor` 0.27, `skipContext` 0.23. That points to cache
misses; the guest has no hardware counters to confirm it.

Wrong guesses: waits for `min_snapshot` (0.6% of the tiles are answered asynchronously, top sellers included) and congestion control (0.3 µs).

## Each change by itself

Runs of one build differ by 10 µs on these guests, more than any change. So one process switched among the settings at random every
100 ms, and summed its event loops' CPU time and requests for each. The standard errors are 0.3 to 0.7 µs. One node of 4 cores, 90,000 tiles/s
over 2,000 connections, and 40,000 events/s:

| µs for each tile in the event loops | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Time that all vCPUs waited for the host, s | 379 | 62 | 0.5 |
| None of the changes | 37.8 | 36.4 | 25.6 |
| `SimpleRequestParser` for a small complete request | 36.6 | 35.0 | 25.3 |
| The parser and `RequestBatch`: all reads, all answers, all writes | 35.1 | 34.4 | 23.8 |
| The parser and `DirectSocket`: `recv` and `send` without the pipeline | 32.8 | 32.2 | 23.4 |
| All three | 32.0 | 30.1 | 22.6 |
| Requests in a batch | 31 | 23 | 5 |

In all twelve such runs, with the collectors below, each change gained: the parser 0.3 to 2.6 µs, the batch 0.8 to 4.3, and the direct socket 1.2 to 4.3.
The batch saves no system call. Its gain is probably in the instruction caches. It first lost the response of a client that closed its output
together with its request, because Netty closed the channel before the batch ran.

The request still has a header object and a completed future. All of `api.http` is 1.3 µs, so removing them could gain only a part of that, at the price
of a second path through authentication and routing.

## TLS and tokens

At 65,000 tiles/s, BoringSSL took 4.7 µs a tile, Netty's TLS handler 1.1, and tokens 0.9 with 43,000 sellers. The token cache was therefore left as it is.
The batch lowered the event loops' time from 41.6 to 38.0 µs. `DirectSocket` then came to call the TLS engine itself for a single record: 47.9 µs
became 42.0, at 40,000 tiles/s on a busy machine. Each is one run with alternating settings.

## Collectors and huge pages

Side by side in the three runs above, with all three changes. G1 and Shenandoah had transparent huge pages and compact object headers; ZGC's heap is
shared memory, for which these guests allow no huge pages.

| collector | event loops, µs a tile | whole node, µs a tile | page p99, ms |
| --- | --- | --- | --- |
| ZGC (kept) | 32.0, 30.1, 22.6 | 42.4, 42.7, 31.1 | 1,021, 365, 14 |
| G1, 10 ms pause goal | 31.1, 28.7, 22.5 | 42.0, 39.9, 30.9 | 399, 61, 13 |
| Generational Shenandoah | 34.2, 30.9, 22.2 | 51.6, 43.4, 34.1 | over 1% unanswered, 1,536, 25 |

G1 led in each run, but by under 1% in the only undisturbed one, and its pauses with a large heap were not measured. ZGC with compact headers ran in
other rounds (31.5, 26.4 and 33.3 µs), which follow the host's load.

## Why steps fail below 100% utilization

Utilization is a mean over 15 s, and a page p99 of 100 ms is lost in one overload of a few hundred milliseconds. In windows of 250 ms, the threads
outside the event loops took a median of 0.55 to 0.85 cores in the runs with ZGC or G1 that the host disturbed least, but 1.5 to 2.0 in the worst. The largest consumers in
those windows were the maintenance threads and the C2 compiler, 40 s after the load began. Event loops that need over 2.5 of 4 cores fall behind then.

A likely reason that maintenance gets so much at nice 10 is that a pack's files are fetched by 16 threads, which together outweigh a normal
thread 1.7 times. Fewer threads or a lower priority were not tried.
