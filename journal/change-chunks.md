# Summed changes in bounded chunks

## The problem

Release 1 made one change record for each row and view, and held a snapshot's records whole: in the merge, the tail, the change
log segment, the subscription and the apply. Two acknowledged requests each killed three nodes of 2 GiB, and again at every restart:
500,000 orders, each amended once, with 30 extra views; and the deletion of 20,000 refunds that share a reason of 60,000 bytes.

## Options

| option | verdict |
| --- | --- |
| Refuse such requests | Admission cannot see the old rows, and the poisoned lakes would stay closed. |
| Write a large snapshot's chunks to the lake, and send references | Positions stay snapshot ids, but the merge blocks on the store, at times on the coordinator, and nothing is applied until all is merged. Not built. |
| Positions of (snapshot, chunk) in the tail, the change log and the subscription | Chosen. The merge yields, and the existing flush and flow control bound everything else. |
| Apply each chunk to the cells, and publish last | A cell gets an undo record for each chunk, and a replay cannot be abandoned within a snapshot. Not built. |
| Sum the chunks beside the shard, and apply once | Chosen. Storage and readers see one apply, as before. |

- **The cuts depend on the log alone**, because a subscription may switch replicas between any two chunks. A backfill's order depended on
  each replica's flushes, so it now goes by rank and key, in windows of 1 MiB.
- **A row that its own snapshot replaces reaches no view.** Otherwise one key, amended a million times, touches a million groups.
- **A sum that would overflow starts another record** of the same group, and the row count is an optional last field. So every record of
  release 1 is still valid.
- **A lookup batch omits values over 1 KiB**, and they are read again one at a time. A byte budget for the batch would repeat most of its reads.
- **Segments of release 1 are streamed.** Regenerating them could replay a lake's whole history. Their chunks differ from a merge's, so they
  have indexes of their own, and neither kind continues the other.

## What summing gains

The standard workload's events after 2 million orders, through all 12 buckets, one message and one apply. Both builds ran in one JVM,
alternately for each commit. Times are thread CPU time on a busy machine; each range has four rounds.

| | release 1 | chunks |
| --- | --- | --- |
| 1,740 events: records | 1,942 to 1,944 | 1,436 to 1,450 |
| Bytes sent | 42,900 | 31,500 to 31,800 |
| Merge, message and apply, us | 4,599; 3,832; 3,705; 4,532 | 4,521; 3,750; 3,618; 4,343 |
| 200,000 events: records | 223,200 to 223,500 | 82,500 to 83,100 |
| Bytes sent | 4.80 MB | 1.82 to 1.84 MB |
| Merge, ms | 152; 183; 167; 180 | 159; 177; 199; 175 |
| Apply, ms | 87; 95; 108; 112 | 44; 48; 54; 50 |

The wrong guess was that the apply would shrink with the records. It already summed them, and its time goes to the cache misses of distinct
cells: a quarter fewer records save 5% of it. In the first version that barely paid for the hashing. On three real nodes at 87,000 events/s,
beside a cluster of release 1, the merge thread took 3 to 4 ms/s more and the apply 1 to 3 less, of about 650 for a node without its compiler threads.
Sending a range as one byte string, and caching more than one text code, then took 1 to 2% off the times above.

### Summing by itself

A temporary variant of `ChangeWriter` wrote one record for each row and view, without hashing. Two one-node clusters, one of each, ran side by side on 6 vCPUs of a busy machine with the same
seed, at 87,000 events/s and 100 tiles/s after 1M orders. Figures are ms/s in seconds 25 to 45, with summing and then without. The final states equalled the model.

| threads | run 1, beside a test run | run 2 | run 3 |
| --- | --- | --- | --- |
| Apply | 145, 147 | 85, 98 | 166, 180 |
| Merge | 185, 259 | 244, 234 | 151, 154 |
| Flush and change log | 37, 50 | 38, 42 | 34, 37 |
| The node, without compilers and event loops | 1,201, 1,180 | 857, 938 | 1,279, 1,310 |

On the main workload, summing saves 2 to 14 ms/s of the apply and 4 to 13 of the flush, which is about 0.4% of a 4-core node. Its effect on the whole node is within the noise.
It stays for large commits and for the bytes sent.

## What else was in proportion to the commit

Random requests on heaps of 256 MiB to 1 GiB, and reading the code behind their failures, showed these:

| cause | change |
| --- | --- |
| The prefetcher reserved 256 bytes a row, whatever its width | A file records its decoded size. A large snapshot is read alone. |
| Any number of large commits could share a log entry | An entry has 1/32 of the heap, or one commit. |
| Each of up to 256 buckets held an unfinished merge's buffers | A task stops at its first bucket that yields, and chunks shrink with the bucket count. |
| One row of 65,535-byte dimensions in 100 views is tens of megabytes | The merge can yield between views. |
| Each undo log began with 128 records, so one commit to every shard of 8 wide views took about 140 MB | The first chunk grows on demand. |

## More groups than fit the heap

The staged sums were meant to be bounded by the rollups themselves. That ended when rollups could exceed the heap, since eviction runs only between
snapshots. Failing the view would lose it to a deletion that shrinks it. So a replay whose staged sums would take a ninth of the heap discards them, reads the
snapshot again, and sorts it externally: scratch shards, local segments, merges of 16, a checkpoint, and new shards loaded from that. Replacing
whole shards needs no change to readers. Nothing newer becomes visible meanwhile, and the new shards get half of their usual heap.

## Small heaps, later

With the later storage changes, seeds 7 (three runs) and 8 of `RandomLimitsTest` passed, but with thousands of allocation stalls. Samples of seed 7's
live heap reached 136 of 256 MB. A wrong guess was ZGC's pages for each age: `-XX:MaxTenuringThreshold=1` left the stalls as they were.
The memory account (80%), the merge's buffers and the applied snapshot added up to 104% of the heap, so the account now has 70%. Seeds 9 to 14 then passed.
The earlier exits were not reproduced, so their cause is not established.

One request of 500,000 orders, each amended once, over 60,000 sellers and 100 extra views changes 6M groups. On one node with 8 GiB and 8 shared cores it
was not visible after 71 s. The node was then killed, and showed the right totals 71 s after its restart. One run, without a profile.

## Partitioning before summing

A profile of that commit showed 50M records for its 6M groups. The scratch shards were full before a group came again, so every record was interned, sorted
and merged. The spill now appends the records to a file for each shard, and sums one shard at a time. One run each, on 12 shared cores of a busy machine:

| version | visible after, s | spill threads, CPU s | node, CPU s | load average |
| --- | --- | --- | --- | --- |
| Before, with the profiler | 115 | 211 | 312 | 50 |
| Partitioned by shard, with the profiler | 15.0 | 56 | 139 | 39 |
| Also mapped first, and copied to the heap once served | 15.3 | 38 | 105 | 24 |

The 10 s are still missed here, and no quiet run was made. The merge takes 19 CPU s on 12 threads and the spill 38 on 8, which bounds the delay at about 6.4 s on idle cores.
The files take the size of the records, not of the groups. The first version did not create their directory, which three simulation seeds showed as an endless retry.
