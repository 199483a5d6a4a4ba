# Recomputing a snapshot on Spark

## Problem

`verify` copies every event file to one machine, and recomputes 2.6M events/s on 4 cores. 540 days are 810 billion events: by arithmetic, 87 hours.

## Design

Only the kept design was built. The alternatives were rejected by the arithmetic below, not by measurement.

| decision | kept | rejected |
| --- | --- | --- |
| Finding the winners | Shuffle 32 bytes an event (key hash, version, position), send the losers' positions back to the task that reads their files, and read the other columns there. The key is read once. | A window over whole rows shuffles about 100 bytes an event. DuckDB's form in [verify.md](verify.md) reads the key, which is most of a file, twice. A broadcast bitmap of losers would have 100 GB. |
| Key identity | A 127-bit hash with a random seed. Entries have a fixed width, so the ranking is one flat array. | The key's bytes: 36 instead of 16 for a UUID. 64 bits would collide about 14,000 times among 713 billion keys. |
| Reading | parquet-java, which comes with Spark, over byte ranges from the lake's own store. | `spark.read.parquet` needs Hadoop's S3 connector, parses a merged pack's whole footer in each task, and does not say which task reads which file. Hardwood is the cluster's decoder, so its bugs would cancel out. |
| Expressions | Spark SQL over unscaled 64-bit values; functions for division, months and the lake's zone rules. | Spark's decimals round beyond 38 digits, and its zones are the JDK's. |
| Sums | Three 22-bit limbs, joined once for each group. | `DECIMAL(38,0)` allocates for each row. Two limbs overflow after 2^31 rows. |
| Comparison | The groups go to the driver's DuckDB, so the comparison and the report are those of `verify`. | A second comparison in Spark. The cost is that all groups pass through one machine. |

## Checks

`SparkTest` runs the jar against real nodes. Two more checks were run once. 600 random views from `RandomSql` gave the same groups in Spark as in the
cluster's evaluator. A restored lake at snapshot 179,942,924,992,948, during an erasure, was equal in both engines.

## Measurements

Spark 4.3.0 standalone, on AMD EPYC virtual machines. Each worker has 1 core, 4 GiB and a 2 GB executor, and its network tunnel uses that core too. MinIO has 8 cores, and the driver shares 8
with the nodes. The 2 and the 16 workers were different machines that ran at overlapping times against one MinIO, not alternately.

`LakeGenerator` wrote packs of level 0 directly: random UUID keys, 12% amendments, Zipf sellers. A node then merged them from the lake, so the whole command
compared real answers. 300M events gave 180,000 groups, and 10M gave 60,000. `RecomputeBenchmark` repeats the recompute in one application.

| 300M events, seconds | 2 workers | 16 workers | of linear, by medians |
| --- | --- | --- | --- |
| First recompute of an application | 431.9 | 98.0 | 55% |
| The next three | 364.5, 337.3, 362.2 | 52.3, 49.6, 49.4 | 91%; 81% for the worst pair |
| Of these, reading keys | 124.8, 125.4, 118.1 | 16.0, 15.4, 15.5 | 100% |
| comparing versions | 63.4, 54.5, 59.8 | 10.6, 9.5, 8.7 | 79% |
| summing rows | 175.5, 156.6, 183.7 | 24.7, 23.8, 24.5 | 90% |
| The whole command | not run | 112.2, 115.6, 115.4 | |

The goal of 80% is met with warm executors and missed with cold ones. Starting an executor and compiling its code takes about 50 s on one core, whatever the lake's size:
at 10M events the whole command took 60.8, 53.9 and 58.9 s on 16 workers, and 11.8, 11.6 and 12.0 s with DuckDB on 4 cores.

## Profile and limits

One task thread on a busy machine spent 2.2 us an event: 0.6 reading keys, 0.2 comparing versions and 1.3 summing rows. I had estimated 0.75 us.
Of the samples, 30% are in parquet-java's value-at-a-time readers, about 20% in Spark's hash aggregate and 5% in the probe of the ranking.
Decoding a column chunk at a time is the next thing to try. A core does 0.4M events/s, against DuckDB's 0.65M from local files.

The shuffle files had 3.0 GB on each of two workers: 20 bytes an event, or 16 TB at 540 days.

## Extrapolation

At the rate of 16 workers, 810 billion events take 595 core-hours. But the shuffle has one block for each pair of tasks, so its cost grows with the square of the lake.
To price a block, one run on 16 cold workers had 300 readers and 10,000 partitions. It was stopped after 5,495 partitions and 93 s of that stage: at most 0.9 ms of a core for each block.

| events in a task | blocks at 540 days | core-hours for them, at most | cores for 4 hours |
| --- | --- | --- | --- |
| 8M, the default | 10 billion | 2,560 | 790 |
| 64M | 160 million | 40 | 160 |

This extends the measured size 2,700 times, and no measured task had more than 2M events. It leaves out the comparison on the driver, a second pass for each further view,
and the many more groups of a long history. A shuffle in two rounds would remove the square.
