# Tiles and shards of the normalized workload

## Problem

`bin/bench-rollup normalized` applies the changes of 87,000 events a second to the eight views, and answers one node's 83,000 tiles a second, in one thread without HTTP.
A seller's top products took more than all other tiles together, and the apply was next. All figures are processor time on a shared machine at a load average of 55 to 190,
so only ratios of concurrent runs mean much.

| work | before | after |
| --- | --- | --- |
| Top 5 products of a seller | 145 to 185 µs; 38% of them in the scan pool | 21 to 22 µs; none in the scan pool |
| A seller's daily buyers | 30 to 37 µs | 6.9 to 7.1 µs |
| Apply of one snapshot of 1,740 events | 11.9 to 12.7 ms | 9.5 to 9.8 ms |
| Heap of the shards and the combined totals | 1,109 MB | 624 MB |

These are the last three rounds of two concurrent runs.

## Top products

The guess was that a seller has its 33 products. But orders that move between sellers give the largest thousands of series, beyond the 1,024 that a point query examines, and
it has 30% of the pages. Its ranking made a row of each series and sorted them all: a fifth of the time was the sort, and a sixth compared currencies as bytes.

`TopSeriesSelector` first tries the shard's leaders, which the ranking of sellers already maintains: a seller with many series usually owns them. If the fifth of its leaders exceeds
the bound of all other series, nothing else is read. Otherwise it sums one accumulator of the seller's series, and makes rows only of those that reach the fifth total.
With it came a selection of the first rows instead of a sort, a comparison of shared values by identity, and a point query that keeps its series instead of selecting them again.
The four were measured only together.

The selector read only tables on the heap; `seller-rankings.md` has its replacement.

## Daily buyers

The hidden previous day gives a seller up to 400 series, of which this tile reads one. A filter that fixes every dimension now stops at its match, and in a segment looks up the whole key.

## Totals by product

Each change goes to the groups, the shard's totals and the node's combined totals. Totals by product and by previous day were as large as the groups.

| option | result |
| --- | --- |
| Drop only the combined totals once they do not shrink | Not built: it leaves the shards' copy, and its checkpoints |
| Let each shard decide from its data | Not built: replicas extend each other's checkpoints, so the decision would have to be logged |
| **Totals without hidden and `BIGINT` dimensions, in views with a plan** | By itself: the apply from 9.7 to 7.4 ms, and the heap from 1,109 to 624 MB |

Totals by day of the product view become a point query. The cost: one product over all sellers, or a grouping by a `BIGINT` with few values, now scans the groups. That cost was not measured.

## Several threads for a large snapshot

One thread applied every view, so it would limit a node at about 200,000 events a second. For each 4,096 change records, `ApplyThreads` lends shards to one more thread. The threads take the next
shard that nobody has begun, so the writer waits only for work in progress, and the simulation needs no second path. Dividing by view was rejected because one view can be most of the work.

Alternate snapshots of 7,000 events took 24 to 60 ms with one thread, and 2 to 26% less with four, in eight rounds at a load average of 135 to 220 on 32 cores. No core was idle, so this
is a lower bound; the gain on an idle machine is not measured. Indexing the records, and staging a snapshot of several chunks, are still serial.

## What remains

- The apply takes 37 to 49% of a core here. Its profile is flat: prefetches of cells, and lookups of series and pages. In a node with 40,000 events a second it took 0.36 cores before the change of the totals.
- Totals by region read all 64 shards in the scan pool, for 65 to 80 µs. Answering small views on the event loop would lose the scan cache's 250 ms of sharing, and was estimated to gain nothing.
