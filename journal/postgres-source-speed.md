# The rate of a PostgreSQL backlog

## Problem

A backlog was applied at 151,000 to 197,000 rows/s, against a target of 250,000, with the WAL sender at 91% of a core. `perf` put 63% of the sender's time in `send`: it flushes after each row, so each row is a packet.
Its own decoding takes about 2.7 µs a row here, and the system call about 2 µs even without a packet, which bounds one slot near 215,000 rows/s at this load.

All figures are from loopback with BBR, on a 32-core machine at a load average of 40 to 200 from other work. A real network was not tested.

## A reader that only discards, 1.5 million rows

| reader | rows/s | sender's system time |
| --- | --- | --- |
| Reads at once, 3 runs | 92,000 to 101,000 | 8.9 to 10.5 s |
| The same with pgoutput's `binary` | 94,000 | 10.8 s |
| Drains the socket, and pauses 1 to 10 ms | 101,000 to 119,000 | 7.8 to 9.8 s |
| Drains the socket, and pauses 20 to 100 ms | 162,000 to 190,000 | 3.6 to 4.7 s |

`binary` saves a tenth of the user time, and would need a second decoder for each type. Several slots would each decode the whole log, and their transactions would have to be merged; that was not built.

## In the node

| version | rows/s | sender's µs a row |
| --- | --- | --- |
| Pauses alone, 4 runs | 98,000, 106,000, 181,000, 197,000 | 9.8, 9.8, 5.8, 5.5 |
| Neither, alternating with the next row | 111,000, 124,000, 138,000 | 4.5, 7.1, 7.3 |
| Pauses and a receive buffer of 64 KiB | 137,000, 207,000, 159,000 | 4.7, 4.7, 5.6 |

The wrong guess was that a pause suffices. In the two slow runs the reader paused 30 times a second, and the sender gained nothing. The likely cause is a receive buffer that grows to megabytes, so that its window never closes.
A fixed window would limit a distant server, so only one within 1 ms is paced. The small buffer without pauses was not measured.

The reader pauses only while the sender is 250 ms behind, and once the send times in the messages show a drained socket; TLS hides that from `available()`. **The target was not reached** on this machine, except in single seconds.
