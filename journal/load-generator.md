# The load generator and its model

## Problem

The benchmark must offer 400,000 queries/s from at most 16 cores in an open loop. It must also check answers
exactly at any snapshot while 87,000 events/s reach several nodes at once, for 45 minutes: 235 million events.

## The model keeps two bytes per order

A stored row per order (seller, time, currency, two amounts, version: about 28 bytes in primitive arrays) would
be needed twice, because the generator runs ahead of the model. That is about 11 GB after 45 minutes, by
arithmetic; it was not built.

Instead, every version of every order is a pure function of (seed, order index, version), computed by replaying
at most 8 amendments. An event is one `long`. The generator keeps a byte per order (its last version) and so does
the model (a bit for each version that has arrived, which also tells a duplicate refund from a late one). Two
events with one key and version are identical by construction, so order within a snapshot cannot matter.

| measured with 6M history orders and 2.4M live events, on a busy machine | |
| --- | --- |
| Live heap, with 2.4M revenue groups | 282 MB |
| Applying 6M events to the model | 1.2 to 6.1 s over five runs |
| Expected rows of one seller tile | 0.6 to 1.1 ms |
| Expected rows of a marketplace tile; of a top 10 | 15 to 19 ms; 30 ms |
| Expected rows of the whole revenue view, in 30 slices | 2.8 s |

The model has no coarser totals, so it cannot share a shortcut's bug with the server. The cost sets the sample
rates: 100 a second for each seller tile type and 4 for each of the others, about half a core.

The model only moves forward, and an answer may be stale. So it trails the newest observed snapshot by 20 s, and
catches up between steps. A sample that it has already passed fails the step, so that a stale server cannot avoid
the check. Samples are chosen before the request is sent, so fast answers are not favoured.

## Generator ceiling

Measured with a test class that `bench --server netty` has since replaced (see references.md): 12 epoll event loops on 16 cores, 6,000 connections, the standard tile
mix, against a fixed 2.5 KB body served from 12 other cores. 32-core AMD EPYC guest, G1, consecutive 5 s steps.
Builds were running on the same cores (load average 7 before the run).

| offered | answered/s | failed | page p50, p99 (ms) | generator lag p99 (ms) | generator cores |
| --- | --- | --- | --- | --- | --- |
| 50,000 (cold JVM) | 49,846 | 0 | 0.38, 57 | 17 | 3.2 |
| 400,000 | 399,120 | 0 | 0.83, 60 | 50 | 9.5 |
| 400,000 | 398,952 | 0 | 0.83, 11 | 4.3 | 8.7 |
| 400,000 | 399,267 | 0 | 0.89, 11 | 3.8 | 9.0 |
| 600,000 | 601,229 | 0 | 73, 306 | 301 | 12.3 |

So 400,000/s is within reach at about 22 µs of CPU per query, and 600,000/s saturates the 12 loops.

With the event stream and the model in the same JVM (87,000 events/s to a server that discards them, no samples),
the rate held at 400,000/s in every step, but the tail did not. Other processes kept the machine near saturation
(load average 13 to 31):

| collector | page p99 (ms) of each 7 s step at 400,000/s | pauses |
| --- | --- | --- |
| G1, first run | 798, 927, 1,269 | 11 to 52 ms |
| G1, second run | 67, 83, 139 | 6 to 28 ms |
| ZGC, default heap | 3,488 (0.2% of tiles timed out), 939 | |
| ZGC, 4 GB pre-touched | 382, 971, 251 | no allocation stall |

The guess was that G1's pauses made the tail and that ZGC would remove it. These runs do not show that: two G1
runs differ by more than the collectors do, so contention for cores dominates. The generator stays on G1 until the
comparison is repeated on an idle machine. G1's pauses are large enough to distort p99.9, which is one reason why
each step reports the generator's lag.

## What failed

The first fixed-body server took each read for one request. At 400,000/s the generator then saw responses that
began in the middle of a body. The server's adaptive receive buffer had evidently shrunk below the size of a
request, so it answered twice; a fixed buffer ended that. The response parser had accepted the surplus bytes as
part of the first body, and now rejects them.
