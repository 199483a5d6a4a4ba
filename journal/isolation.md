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

## The inputs that stopped release 1, at full size

One node with tokens for each heap, one run each, on a busy machine (12 shared cores, load average 16 to 76). A seller read a tile every 20 ms while the node
was ready, and every tile got 200.

| input | heap | outcome | worst tile, s |
| --- | --- | --- | --- |
| 500,000 amended orders of 60,000 sellers in one request, 30 extra views | 2g | Exact, visible after 26 s | 0.51 |
| Deleting 20,000 refunds with a 60,000-byte reason | 2g | Exact after 3.3 s | 0.15 |
| A group for each of 2.9M orders | 1g | All counted, 16 s after the last commit | 1.36 |
| A view with 950 `OR` terms; with 5,000 | 2g | 200, and the node restarted after its drop; 400 with the limit | 0.41 |
| A tag of the 2.9M groups after a restart; `verify --tag` | 1800m | Counted in 8.8 s; equal. The rollups' size was not measured. | 0.08 |
| 10 MB of CSV for 300 nullable columns | 2g | 413 | 0.11 |
| Four abandoned pages of 1,000 scans on 2.4M groups | 8g | No refused tile | 0.27 |
| 2,400 unfinished bodies | 8g | A write and another seller's page got 200 | 0.58 |
| Eight long statements of one analyst | 8g | A seller's statement took 40 ms | 0.02 |
| A page of 2.04 GB | 8g | Streamed in 41 s | 0.25 |
| 4,000 idle connections, 2,048 descriptors | 8g | A write got 200 | 0.55 |
| A restart while every write to the lake fails | 2g | Ready after 17 s, exact; writes get 503 | 0.42 |
| 150 idle SQL transactions for 2 minutes, with 2 one-row commits a second | 8g | Checkpoints and segments stayed at 72 MB | 0.03 |

With `rollups/` on a tmpfs of 48 MB and a heap of 512 MiB, a view with a group for each order failed at 15% with the remedy, and writes resumed 5.6 s later. Ordinary growth
then got 503 with the remedy, while `snaproll_rollup_missing_disk_bytes` was positive. Writes resumed 0.5 s after the mount was enlarged. All 1,179 tiles got 200.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Memory

Requests reserve from one account, which divides 70% of the heap. A pool borrows what the others leave free, beyond their guarantees.

| pool | holds | guaranteed share of the heap | largest share | one owner's part of what is free |
| --- | --- | --- | --- | --- |
| `caches` | Cached answers, in a fixed reservation of at most 32 MiB | | 1/64 | |
| `rollups` | The shards | | The rest | |
| `writes` | Event bodies and their rows, counted twice | 1/8 | 2/7 | 7/8 |
| `requests` | Other bodies, long URLs, prepared statements | 1/64 | 1/16 | 1/2 |
| `seller_queries` | Sellers' results, until they are sent | 1/64 | 1/4 | 1/2 |
| `queries` | Other results, until they are sent | 1/16 | 1/2 | 3/4 |

A request gets 429 if its memory is in use, and 413 (a query, 422) if an idle node could not hold it either. The rows of one
event request can take an eighth of the heap, at 9 bytes for each column, NULL or not, plus 16 and the length for each string.
The first 16 KiB of a request are free, so tiles and health checks need no reservation. JSON over 1 MiB is streamed.
An HTTP/2 stream that is not answered at once also reserves its head and 2 to 34 KiB from `requests`.

### Threads

| work | runs on | limit |
| --- | --- | --- |
| Tiles and other [point queries](rollup-in-place.md#details-and-measurements) | The connection's event loop | An owner gets 10 ms, and then waits for the others' requests. After 2 s of waiting, its queries that are 100 ms old get 429. |
| Scans and SQL of up to 50 ms of processor time; 5 ms for 10 s after their owner ran one of 250 ms | One thread for each processor | 429 after 900 ms in the queue |
| Longer ones | Low-priority threads, on which they start again; sellers have their own | 503 after 10 s, or 120 s for each partition of an export |
| Formatting a streamed response | Low-priority threads | Closed after a minute without progress |

The low-priority threads share all processors of an idle node, and an eighth of them, or half of one, once other work takes half.

With fewer than 4 processors, all threads have normal priority.

The next scan is that of the owner who has used the threads least, and no owner gets more than half of them. Work stops, on every
node, when its connection closes, its HTTP/2 stream is reset or its SQL statement is cancelled. Events that were parsed by then still commit.
