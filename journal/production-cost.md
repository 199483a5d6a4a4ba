# What a tile of the production workload costs

This continues `http1-cost.md`, `http2.md` and `tile-cost.md`. The production workload missed its three goals (`speed-results.md`), and had never been profiled.
**The changes below do not close the gap.**

## Profile

1c72d59, one node of 4 cores with 24M groups, 20 pins, TLS, tokens and MinIO, on a busy machine; one run for each protocol. It took 58,000 events/s,
because a node of three ingests a third of the peak, merges two thirds and applies all. The threads' times are from `/proc`, over 8 s.

| cores | pages, 120,000 tiles/s | HTTP/2, 80,000 | HTTP/1.1, 50,000 |
| --- | --- | --- | --- |
| Event loops | 2.22 | 1.65 | 1.85 |
| Parse, write and merge | 0.27 | 0.27 | 0.26 |
| S3 requests | 0.17 | 0.16 | 0.15 |
| Apply | 0.14 | 0.13 | 0.13 |
| Checkpoints and maintenance | 0.13 | 0.19 | 0.13 |
| C2 compiler | 0.06 | 0.14 | 0.05 |
| Young collections | 0.07 | 0.06 | 0.05 |
| Scan pool | 0.05 | 0.04 | 0.03 |
| **Node** | 3.23 | 2.71 | 2.72 |

The core that had not been attributed is thus a dozen pools of at most 0.14 each. Beyond them, a major collection ran for 0.8 to 1.7 s every 20 to 45 s.

The event loops, from 8 s of async-profiler with kernel frames. Its totals are 1 to 17% above those of `/proc`.

| µs for each tile | pages | HTTP/2 | HTTP/1.1 |
| --- | --- | --- | --- |
| Kernel | 4.1 | 3.7 | 16.5 |
| TLS, with Netty's handler | 2.2 | 2.1 | 6.2 |
| Finding the series | 0.8 | 0.8 | 1.2 |
| Reading their blocks | 3.3 | 3.2 | 4.1 |
| Formatting | 1.5 | 1.7 | 2.0 |
| Result cache | 0.7 | 0.8 | 0.9 |
| Top 10, which is 1% of the tiles | 1.4 | 1.1 | 1.4 |
| Parsing the query | 0.9 | 1.1 | 1.5 |
| Route and token; 0.4 to 0.8 are first uses of a token | 1.2 | 0.9 | 1.7 |
| JSON body, HPACK or request head | 0.5 | 0.8 | 0.8 |
| Copying to the response | 0.6 | 1.3 | 0.9 |
| Other | 2.2 | 3.5 | 6.3 |
| **Event loops** | 19.4 | 21.0 | 43.5 |

The largest single Java method is `CellScanner.readBatch`, which only waits for memory, with 1.1 to 1.5 µs.

The standard workload was profiled once, at c48e172 on an overloaded node and a very busy machine. Of its event loops' time, `send` took 36%, `recv` and `epoll_wait` 13%,
execution and formatting 23%, and top 10, query parsing and the copy to the response 3% each.

## Roofline

At 90% utilization and 0.9 cores outside the event loops, they have 2.7 cores. The floor is the measured kernel and TLS time plus the 1.4 µs of the query's floor in `tile-cost.md`.

| µs for each tile | goal, tiles/s on a node | allowed | floor | measured, from `/proc` |
| --- | --- | --- | --- | --- |
| Pages | 333,000 | 8.1 | 7.7 | 18.5 |
| HTTP/2 | 200,000 | 13.5 | 7.2 | 20.7 |
| HTTP/1.1 | 107,000 | 25.3 | 24.1 | 37.1 |

Pages and HTTP/1.1 need nearly every Java part at its floor. HTTP/2 has room, but must lose a third of its time, and no part has over a fifth.
The standard workload's goal allows 20.3 µs, against a floor of 12.4 to 14.4 (`serving-path.md`). Costs for each tile fall as the rate rises, so these figures overstate the gap.

## Attempts

**G1 with huge pages and compact headers: not kept.** One run after that of ZGC, with a pause goal of 15 ms. The event loops took 21.4 µs for a tile in a page
against 18.5, and 23.2 over HTTP/2 against 20.7. The kernel's and the cipher's times rose too, so the machine's load differed, and these figures decide nothing.
The pauses did: 10 to 28 ms every 2 s on average, which is 0.8% of the time, against a tile p99 of 2.5 ms. The heap also grew to 7.4 of its 8 GiB.

**Less transport work: kept.** One process switched each change on or off at random every 40 ms, and summed its event loops' CPU time and requests. The machine was busy: a tile
took 24 µs in pages, 26 over HTTP/2 and 45 over HTTP/1.1. Each has 1,200 intervals, without those above 1.5 times the median. Switches without an effect on a protocol
measured up to 0.4 µs, and 0.8 over HTTP/1.1.

| change | gain, µs for each tile | kept |
| --- | --- | --- |
| A response of several TLS records bypasses the pipeline. The mean page has 17 KB, and a record 16 KiB. | Pages 1.15 | yes |
| `SimpleJsonParser` reads a page's body, instead of a new Jackson parser. | Pages 1.13 | yes |
| A page is routed by one comparison, instead of 24 regular expressions. | Pages 0.81 | yes |
| HTTP/2 frames collect in a recycled buffer, and bypass the pipeline. | HTTP/2 1.17 | yes |
| The allocator is a constant, instead of being read through four of the connection's objects. | HTTP/1.1 1.00 | yes |
| A small body gets no `RequestContext`. | Pages -0.17 | no |
| Batches of 128 requests instead of 32. | Pages -0.03; HTTP/1.1 -0.15 | no |
| `IntegerText` again (`tile-cost.md`). | Pages 0.26; HTTP/2 0.12; HTTP/1.1 0.02 | no |

**The old generation's collector thread at nice 10: not kept.** The guess was that a major collection fails a step by taking a core from the event loops.

The three variants ran once, side by side on an otherwise idle guest, each as one node with pages and 58,000 events/s. Cells are the node's µs for each tile, and page p99 in ms.

| tiles/s | c77cac7 | less transport work | and nice 10 |
| --- | --- | --- | --- |
| 115,318 | 32.0; 60 | 29.2; 33 | 29.4; 43 |
| 135,245 | 27.8; 45, but the event rate was missed | 27.5; 77 | 26.3; 68 |
| 155,172 | 25.4; 403, ended after 1 s | 24.8; 112 | 24.7; 186 |

The transport changes gained 0.3 to 2.8 µs, and the priority nothing that shows. HTTP/2 passed at 112,068 beside them, with 32.9 µs, and had no control.
A timeout ended all four before their final checks, so these are not scores.

## Why steps fail below full utilization

**The fair share lengthens the busiest caller's tail.** Single tiles of the marketplace and of ten sellers all carry one admin's token, and 73% of the pages have one. In a step of HTTP/2
at 130,000 tiles/s on one node, those tiles had p99 350 to 364 ms, and the sellers' own 95 ms. The likely cause is `EventLoopQuota`: after a stall it gives each caller 10 ms of a round, so the whole backlog
ends up in that caller's queue. A larger quota for a new backlog was not tried; it would weaken the isolation from floods.

**An overloaded warm-up lowers the score.** The standard workload on three nodes, with `--start-rate 360000`, answered 160,000, 261,000 and 259,000 tiles/s in the thirds of its warm-up. The steps at 360,000 and 310,000 then failed
within 2 s each, and a search never returns to a rate that failed; 290,000 later passed with page p99 38 ms. The likely cause, which was not isolated, is that four saturated event loops leave the compiler
too little time. Start a search below the expected score.

## Not built

By estimate, from the layout:

| option | gain, µs for each tile | why not yet |
| --- | --- | --- |
| One record for each seller, with running totals across pages | About 2 | Rankings, the undo log and checkpoints all read today's pages. |
| Formatting straight from the blocks, without `Rows` | About 1.5 | A second query path. |
| Overlapping the cache misses of a batch's requests | 0.4 to 0.7 | Every handler would need two stages. |
