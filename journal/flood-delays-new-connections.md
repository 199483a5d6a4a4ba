# A flood delayed other callers' new connections by seconds

**Found by** an independent model stress tester. On one core, eight analysts scanned while a seller pipelined tiles on 64 connections. Another seller opened a connection for each tile.

**Cause.** The listener shared an event loop with connections, and accepted one for each iteration. A flood makes an iteration 10 ms long, so a connection behind the flood's 64 waited for 64 turns.
The event loops used 0.3 to 0.8 s of processor time during such a tile, and had a tenth to a third of the core.

**Fix.** The HTTP and PostgreSQL listeners have a thread of their own.

The slowest tile of each run of 40 s, in seconds. The node was pinned to one core, which other processes shared; the load average was 72 to 239 on 32 cores.

| `-XX:ActiveProcessorCount` | control | before | after |
| --- | --- | --- | --- |
| 4 | 0.10 to 0.12 | 1.8, 1.9, 2.1, 2.2, 3.3 | 0.5, 0.6, 0.6, 0.7, 0.8, 0.9, 1.4, 1.4, 1.8, 2.1, 2.9 |
| 4, and the flood connects three times | | 2.4 | 0.5 |
| 1 | 0.16 | 2.8, 3.1, 3.8 | 0.6, 0.7, 0.8, 0.9, 1.2 |
| 1, and the flood connects three times | | 8.6 | 1.0 |

**Wrong guesses.** Decoding the pipelined requests was only a quarter of the event loop's samples. A warm-up changed nothing (2.3 s).

**Test.** `HttpServerTest.acceptsConnectionsWhileOtherEventLoopsAreBusy`.

**Cost.** One thread, and a handover between threads for every connection.

**Still open.** One core is too few for this load. During the tile of 1.2 s the event loop ran for 86 ms, the scans for 413 ms, and compilers, checkpoints, merges and the collector for the rest.
With so few processors all have the same priority, because a lower one [stalled commits](small-machines.md). In the four runs with 4 declared processors whose tile of over 1 s was sampled, the node had
37 to 69% of the core, and the C2 compiler took the largest part of that. One of them included a safepoint of 0.8 s. Later runs had handshakes of up to 0.8 s, so the others presumably waited for low-priority threads too.
All five slow runs of that row were at a load average of 170 or more.
