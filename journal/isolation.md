# Isolation between callers

## Problem

Release 1 had five heap budgets that added up to 1.3 heaps, first-come queues, and work that outlived its request. On 2.4M groups, four
abandoned pages of 1,000 scans kept 2.5 processors busy after their clients had left, and a seller's tile with an open range got 503 after 10 s.

## Choices

Only the chosen designs were built. The alternatives were rejected by reasoning.

**Memory and queue slots.** An equal share for each active owner needs to take memory back from those who came first. A dynamic threshold
does not: an owner may hold a multiple of what it leaves free. Many greedy owners can still shrink the remainder geometrically, so writers and
sellers have pools with guarantees. The pool of writes began at half the heap. It is 2/7 because the merge needs about three times a request's rows.

**Scans.** Fair queuing alone leaves a 4 ms statement behind running 10 s ones. Suspending a scan needs a thread for each, and tasks
that block on each other, which the simulation forbids. A thread cannot raise its priority again once it has lowered it. So a scan
that passes 50 ms of processor time starts again on low-priority threads. It loses those 50 ms, and on a saturated node it may reach its deadline.

**Event loops.** A rate limit for each seller would refuse the legitimate seller who draws 30% of the pages. A quota for each round only defers.

**Exports.** Reading "the next N rows after this one" scans everything for each N rows, and cannot order by a sum over shards without holding all groups.
Hash partitions of the result's key read each cell about once, on any node, and an external merge gives any order. One key's
rows cannot be divided, so they must fit in memory.

## What failed

Without tokens each connection was an owner. 500 connections that sent pages of 1,000 queries then each got a turn to parse one, and another
client's tile took 5.1 s. With all large query bodies as one owner, the median was 1 ms and the worst 648 ms (on 100,000 groups).

## Results

Two nodes with 2 GiB, tokens and 2.4M groups, on a busy machine; one run each. A second seller read a tile with an open range
every 10 ms, on a new connection each time. All its tiles, pages and statements, and all writes, got 200.

| the other caller | tile p50, ms | worst, ms |
| --- | --- | --- |
| None | 1 | 22 |
| Four pages of 1,000 scans | 1 | 43 |
| Eight statements that run for 10 s | 1 | 62 |
| 2,400 unfinished bodies of 1 MB | 1 | 12 |
| 2,000 connections, 40,000 queries/s | 5 | 56 |
| 500 connections, pages of 1,000 queries | 3 | 708 |
| 6,000 idle connections, 512 descriptors | 1 | 1,115 |

The two large worst cases were not profiled. One second after the scans' clients left, the node's processor use was that of an idle one.

One cached 30-day tile with a token, alternately: release 1 took 20.3, 19.1 and 16.1 us of processor time, and this version 18.3, 17.5 and 17.1.
The noise exceeds the difference.
