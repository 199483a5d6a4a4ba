# The write path

## Problem

One 4-core node must take 175,000 events/s in requests of 350 and 310,000/s in requests of 10,000, through to the rollups.
A profile of a node at 87,000 events/s in 250 requests/s gave the write path 11.8 µs an event: parsing 2.2, writing files 4.5,
the log entry 1.1, reading files 1.4 and packing 2.6.

Everything below ran on 4 vCPUs of a 32-vCPU AMD EPYC guest with a load average of 30 to 100, JDK 25 and ZGC, with the client on
the same 4 vCPUs. The same code varied by a factor of two between runs, so only large ratios mean something. Component
times are thread CPU time for the `orders` table with random UUID keys, the best of six rounds in a JVM.

## Roofline

A row is about 200 bytes of JSON, 130 bytes of heap and 31 to 37 bytes of Parquet, of which the key is 20.

| step | lower bound, estimated | before | now |
| --- | --- | --- | --- |
| Parse and validate a row | 0.25 µs: 18 tokens at 8 ns, and 0.1 µs for CHECK and the views | 1.0 to 1.2 µs | 0.52 to 0.78 |
| Encode a row, in a file of 2,000 | 0.1 µs: Huffman coding of the key, and packing 8 integers | 0.68 to 1.06 µs | 0.22 to 0.35 |
| Decode a row, in a file of 2,000 | 0.07 µs | 0.27 to 0.38 µs | 0.10 to 0.13 |
| Encode a file of 350 rows | 40 µs | 530 to 810 µs | 186 to 208 |
| Decode a file of 350 rows | 30 µs | 380 to 560 µs | 72 to 113 |
| Encode, decode a file of 1 row (two runs) | 5 µs each | 222 to 244, 141 to 182 µs | 17 to 21, 11 to 46 |
| Encode a row of a pack (two runs) | 0.1 µs | 0.66 to 0.90 µs | 0.31 to 0.32 |
| Garbage of parse, encode, decode | 130, 35, 130 bytes | 344, 901, 487 | 214, 393, 298 |

The ranges are three alternating runs. A commit also has a fixed cost that no encoding changes: one file for each table in
parallel, then the entry, each with two fsyncs. An object took 0.4 ms of CPU and 1.2 to 1.5 ms. A request passes through nine
thread hand-offs, and waking a thread costs a VM exit here. So a commit costs about as much as a thousand rows.

A node with only the `ingest` role, which includes the log and packing; closed loop, three alternating runs:

| rows a request, connections | before, events/s | now | CPU an event before, µs | now |
| --- | --- | --- | --- | --- |
| 350, 32 | 253,000 to 290,000 | 307,000 to 448,000 | 12.0 to 13.7 | 5.7 to 9.6 |
| 10,000, 8 | 628,000 to 668,000 | 1,042,000 to 1,105,000 | 5.3 to 5.7 | 2.9 to 3.0 |
| 200,000, 1 | 665 to 685 ms a request | 304 to 328 ms | 4.9 to 6.8 | 2.1 to 2.5 |

The runs were short, so the first row includes JIT compilation. Through to the rollups, with the faster key index and rollup
engine, `bin/snaproll bench --nodes 1 --history-events 500000 --ingest 350,10000 --duration 10s --warm-up 15s` gave 364,000 and
540,000 events/s (one run).

## Parquet

Hardwood creates a zstd context for every page, and that alone was 15% of encoding and half of decoding. Its writer
offers no way to pass one, and shreds each value through a general nested-record path. `ColumnChunkWriter` therefore assembles chunks from Hardwood's internal encoders and Thrift writers. The price is a wider
dependency on internal classes, and no page index or string statistics. DuckDB reads both layouts in the tests, and pyarrow 25 read
them once with page checksums verified.

| variant, one run each | bytes a row at 350 / 2,000 rows | encode at 2,000 rows, ns a row |
| --- | --- | --- |
| Hardwood's writer: plain, zstd level 3 | 38.3 / 32.1 | 807 |
| Delta integers, string dictionaries, level 1 from 4 KiB | 36.9 / 33.5 | 287 to 443 |
| The same with plain integers | 64.0 / 30.1 | 394 |
| The same with zstd level -1, which has no Huffman coding | 52.6 / 50.2 | 250 |
| The same without compression | 56.1 / 53.8 | 242 |
| The same with matches of at least 7 bytes (chosen) | 38.3 / 35.0 | 383, against 443 beside it |

Longer matches gained more in decoding: 126 against 195 ns. Packs kept their size, 30.7 against 30.9 bytes a row. Of what was left of
decoding, 46% was our own loop, which made an interface call for each NULL test and value.

A cache that hands a node's own rows to its merge would save the decoding, 0.2 of about 6 µs an event. It was not built.

## JSON

Jackson's byte parser needed 0.55 to 0.61 µs a row only to visit the tokens, while the whole old parser took 1.6 to 1.9 beside it.
That is as much as `JsonLineScanner` needs for the whole row, validation included. The scanner reports no syntax errors: from the
first line that it declines (an exponent, an escaped name, a line of 64 KiB, invalid JSON), Jackson reads the rest. A test compares rows and messages
on 30,000 mutated bodies. A row with an escaped string takes 1.0 to 1.2 µs, because Jackson decodes that string.

The profile is now flat. Twice a single line seemed to hold 15 to 35% of it, a list iterator and then a copy loop. Both were misattributed
samples: rewriting them gained nothing. CSV is unchanged at 0.4 to 0.6 µs. XXH3 replaced Murmur3 as the body digest, at about half its 9% of parsing.

## Fewer commits

With one group in flight, clients in a closed loop split into two halves that alternate. Now a small group waits up to 5 ms
until it has as many requests as the last commit answered plus those that were waiting then. Two alternating runs:

| rows a request, connections | commits/s without | with | events/s without | with |
| --- | --- | --- | --- | --- |
| 1, 64 | 133 to 181 | 75 to 90 | 4,200 to 5,700 | 4,400 to 5,500 |
| 350, 2 | 104 to 158 | 86 to 87 | 36,000 to 55,000 | 58,000 to 60,000 |
| 350, 8 | 109 to 123 | 71 to 77 | 153,000 to 171,000 | 180,000 to 199,000 |
| 350, 32 | 84 to 94 | 77 to 78 | 409,000 to 490,000 | **348,000 to 363,000** |

Groups of up to 5,000 rows waited in those runs. With 2,000 the last row was 446,000 (one run). An open loop of 2,000 one-row
requests a second pays 3 ms at the median.

Creating a data file under its final name, without the rename, saved 5 to 21% of a write's time, and `fdatasync` nothing. Objects
still appear whole.

## Overload

The old rule held ingest when the most advanced replica was 150,000 rows and 0.5 s behind, and then released up to 400,000 rows
at once. Slower replicas fell further behind, and reads waited there for their `min_snapshot` until they were refused.
`VisibilityLag` is now a window that follows the slowest replica and the measured apply rate. A fixed window would have capped a
large cluster at the window divided by the heartbeat and pipeline delay. The cost: a paused node holds ingest until it is
declared dead, for up to 0.5 s at 87,000 events/s (computed, not measured).

The `ingest-burst` drill with all nodes and the generator on the 4 vCPUs, one run each. The generator lagged by 0.3 to 0.7 s, so the
latencies say little, and page p99 10 s later was 155 to 339 ms with either rule.

| nodes | unanswered tiles, old rule | new | events/s, old rule | new |
| --- | --- | --- | --- | --- |
| 3 | 2.0% | 0.11% | 111,000 | 82,000 |
| 2 | 17% | 0.011% | 135,000 | 132,000 |

One node that was offered 1.3M events/s took 460,000 to 660,000 and answered every tile, at p99 27 to 42 ms.

| attempt | result |
| --- | --- |
| Parser threads at nice 10 | Tile p99 27 to 40 ms against 35 to 42, for 15% less ingest. Not kept: refusal precedes parsing, so parsing is a fifth of the work. |
| Parser, writer, merge and apply threads at nice 5 | Tile p99 15 to 19 ms against 27 to 32, for 8% less ingest. Not kept: its effect on visibility when queries saturate a node is unknown. |
| A scheduler slice of 100 µs for the event loops | 32 to 44 ms against 27 to 32. Not kept. |
| Discarding a refused request's body instead of copying it | At 2.6M events/s offered, tile p99 72 to 73 ms against 77 to 127. Kept. |
| With it, sharing dictionary entries between decoded rows | Allocation stalls in a 4 GiB heap: 0 and 15, against 25 and 44 without both. Kept. |

The slowest tile of a burst took 450 to 780 ms on a growing heap and 140 to 610 ms on a pre-touched one. The whole node allocated
1.9 KB an event before the last change, so allocation stalls remain possible in a burst.

## Large requests and a slow store

One node with every role, beside 87,000 events/s in small requests and 2,000 tiles/s:

| request | acknowledged | visible | other acknowledgements, p99 | tile p99 |
| --- | --- | --- | --- | --- |
| 200,000 rows, the first three | 0.63 to 0.82 s | up to 1.36 s | 59 ms | 6.9 ms |
| 200,000 rows, the next three | 0.42 s | up to 0.71 s | 37 ms | 4.8 ms |
| 1,000,000 rows, beside 17,500 events/s | 1.5 s | 2.6 s | 35 ms | 4.6 ms |

So a request is parsed by one thread. Three clients that kept sending 245 MB bodies with 200-byte keys did not exhaust a 2 GiB heap,
but small requests then waited up to 2.4 s behind a held large one.

Five lake operations are in sequence between a request and an answer: the file, the entry, the listing of the boundary, the read of the
file, and the rest of the entry write that was in flight. Merge had read the files of a snapshot one after another. With
parallel reads, three nodes at 29,000 events/s and 15 to 70 ms an operation had an acknowledgement p99 of 324 ms and a send-to-visible p99 of 434 ms.
