# Merging packs, and the grace period

## Problem

At 50 commits/s a pack is written every 20 s. The state and every manifest listed all of them: about 4,300 more each day,
and three files for each. Separately, the grace period of replaced files was measured in each process's memory, so a run in which
every node restarted more often than that deleted nothing ([long runs](long-runs.md)).

## Merging

The options were reasoned; only the chosen one was built.

| option | cost |
| --- | --- |
| Decode and encode again | Each level repeats the CPU cost of packing, and a reader needs ranged reads of row groups with checksums of their own. |
| Copy the column chunks under a new footer | No decoding, but the same new reader. |
| Copy each file whole and append a footer for all row groups (chosen) | The inner footers are dead bytes. Each copy is still a Parquet file with its original CRC-32C, so nodes use the existing reader on one byte range, and DuckDB sees one file. |

Files cannot grow without limit, so merging alone leaves a list that grows, by 30 entries a day. Above level 2 a merge therefore
writes only an index object that lists its sources. The state then has at most 11 packs of each level, and no index is ever
rewritten. With 12 sources, level 2 is about 144 packs; a measured file of level 1 was 455 MB.

Cleanup still lists `data/` and reads the indexes above level 2, at most four times in a grace period: by calculation
1,500 reads and 50,000 keys after 540 days, beside the 360,000 small files of a one-hour grace period at 100 files/s.

## The grace period

Storing each node's observations in the lake was the first plan. It stopped being enough once packs could be replaced: a pin
must keep a file whose base is after the pinned snapshot, if it was replaced after the pin was created. The state machine knows
both facts, so it now records each replacement, as a range of names for each directory, and drops the record when the grace
period has passed in log time and no pin needs it. The orphan boundary had the same defect with its 2 minutes, and now also takes
its age from the log. The simulation checks each deletion against true time and against the pins, key by key.

## The rest of the state

A manifest after 41,900 snapshots and 43,600 requests with an idempotency key:

| part | bytes |
| --- | --- |
| Idempotency keys | 1,980,638 |
| 1,144 snapshots | 307,232 |
| 3,782 proposal ids | 107,316 |
| 46 pins and 63 tags | 22,467 |
| 22 replacement records | 4,280 |
| 9 packs | 3,095 |

None of these grows with the lake's age. The idempotency keys had no limit, though, and were encoded under the state's lock,
which queries take too. They are now limited, and also kept encoded. Three runs each:

| keys | lock held before, ms | after, ms | heap per key before, after (bytes) |
| --- | --- | --- | --- |
| 500,000 | 86, 69, 72 | 3, 0, 1 | 146, 176 |
| 3,000,000 | 496, 371, 387 | 8, 4, 7 | 139, 171 |

Every manifest still holds all of them: 21 MB at 500 keyed requests a second.

## What failed

- With thresholds in proportion to the test interval, none of 300 simulation seeds reached level 3. The pack threshold now follows
  the square of the interval.
- With a floor of 10 snapshots for that threshold, a test with two competing leaders never became idle. The likely cause is that
  their own log entries filled the next pack. The floor is 25.
- On a full disk a failed merge ran again every second. A merge now waits 30 times as long as its failed attempt took.

## FileCountTest on 2 cores

At 96520b0 the test passed on 4 to 32 vCPUs and timed out on 2, while more than 18 files of unmerged packs were older than 45 s.
The guess that cleanup lags was wrong. A listing every 10 s showed that the test's pin kept all three sources of the first merge on each
level, which is 18 files by itself. On a slow machine the packs that await their merge also get older than 45 s.

The defect was in the state: a merge made one record for all its sources, so a pin kept packs that start after its snapshot, in
production up to 11 files of 455 MB. Each source now has its own records. With its limits unchanged, the test passes on 2 cores, and passed once
with two busy loops on the same cores. There the change log exceeded its age limit for 40 s of the warm-up, so an earlier timeout on that limit
was probably the low priority of the checkpoint writer on saturated cores.

`HotSellerExpiryTest` then failed twice on 2 vCPUs of a busy guest, with reads refused for over 10 s. Three cold nodes and the test saturated both: in the
first minute, 30 of 120 CPU-seconds went to the compilers, and the rest ran profiled code. The harness now gives nodes `-XX:TieredStopAtLevel=1` below 4
processors, and the test, otherwise unchanged, passed in 76 s instead of failing after 200. The cores were still saturated: 5.6% of the reads were refused.
