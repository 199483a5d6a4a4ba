# Large exports, and the comparison of `verify`

**Found by** an independent tester: `verify` of 109M events had not ended after 480 s. The two comparisons of `seller_product_sales` took 171 s and over 190 s, in which the client was idle and one thread of one node scanned.

**Cause.** An export that exceeds 96 MiB was divided into 8 parts by the hash of its keys, again and again. Every part, and every attempt that proved too large, read the keys of all series in all shards, and the parts ran one after another.
So the time grew with the square of the view. The stream by sellers did not apply, because a large seller has over 64 series.

## Options

| option | verdict |
| --- | --- |
| `verify` requests ranges of sellers at the same time | Not built. A range scans all shards too, the totals by product cannot be divided by seller, and other exports gain nothing |
| The scan writes a sorted run whenever its rows fill the memory | Not built. It needs every shard on the coordinating node |
| **Divide by shards first, and combine equal keys in the merge** | Chosen. Nodes of release 4 already take a set of shards, so the protocol is unchanged |

A shard that is still too large is divided by keys as before. So is an export whose rows span shards and are ordered by a measure, because its parts cannot be merged.
Parts run at the same time, one for each processor and 288 MiB of the caller's memory. The merge stays in one run while that has the next row, which takes one comparison instead of a heap's twelve. The three changes were measured only together.

## Results

89M normalized events in 45M groups, one node on 4 cores with `-Xmx8g`, and `verify` on 8 others with its default memory, on a machine that other work shared. **One run of each:** the repeats were stopped for lack of disk.

| seconds | before | after |
| --- | --- | --- |
| The whole command | 257 | 64 |
| Recompute | 76 | 47 |
| Comparison, with the waits for downloads | 181 | 17 |
| Of that, the two of `seller_product_sales` | 75 and 100 | 3 and 7 |

The recompute's code did not change; the machine was busier in the first run. The downloads now end during it. By themselves the two exports, of 20M rows each, take 15 and 16 s, of which 8 pass before the first byte.

**Wrong guess.** I expected to need concurrent downloads in `verify` too. One at a time keeps ahead of the recompute.

**What remains.** The merge and the CSV of one export use one thread, at about 3M rows/s. From about 1.5M rows in a shard, each shard's keys are read 9 times.

**Tests.** `ExportTest` counts the scanned shards and the concurrent parts, and `QueryModelTest` compares divided exports of random queries with whole ones.
