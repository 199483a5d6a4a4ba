# The write path's share of a node

Bursts of maintenance fail benchmark steps ([http1-cost.md](http1-cost.md)), and the write path takes a sixth of each node. The goal was to remove the
bursts and halve the mean. **The bursts of maintenance are paced; the mean is not halved.** "Busy machine" is 6 reserved vCPUs of a shared 32-vCPU AMD EPYC guest,
where the same code varied by half between runs. "Quiet machine" is an idle guest of that kind.

## Profile and roofline

Three nodes at 87,000 events/s and 1,000 tiles/s on the busy machine, before the changes below. Figures are ms/s for the mean node, from 30 s of
async-profiler, 35 s after the history on the directory and 60 s after it on MinIO (production workload). The lower bounds are estimates.

| work | lower bound | bound, ms/s | directory | MinIO |
| --- | --- | --- | --- | --- |
| Parse a third of the events | 0.25 µs an event | 7 | 28 | 34 |
| Encode and write them | 0.1 µs an event, 0.2 ms a file | 10 | 40 | 24 |
| Read, decode and partition all | 0.1 µs an event, 30 µs a file | 12 | 44 | 31 |
| Merge two thirds | 0.3 µs an event: 8 overlapped cache misses, and a system call for 14% | 17 | 83 | 123 |
| Apply 72,000 records/s | 0.2 µs a record: 8 overlapped cache misses | 14 | 118 | 164 |
| Log, messages, heartbeats | 0.3 ms a commit: 15 wake-ups, 6 socket calls, a third of an entry's write | 15 | 95 | 102 |
| Live S3 requests | 50 µs each | 10 on S3 | | 95 |
| Pack, flush, compact, checkpoint, clean | 0.3 µs an event | 26 | 86 | 270 |
| Collector | | | 30 | 59 |
| **Sum** | 1.2 µs an event | **101 to 111** | **524** | **902** |
| JIT compilers, beside it | | | 86 | 151 |

The profile is flat: no Java method has over 1.5% of the directory's sum. The work of a commit runs 50 times a second, on a dozen threads with cold caches.
Decoding every file on every merge node is 12 ms/s, so decoding only a node's own buckets was not built. Packing is 64 ms/s on its one node, about what the log costs
the leader. Packing by concatenation would leave row groups of 1,740 rows without a snapshot column, and was not built either.

## Pacing maintenance

Nice 10 does not protect the event loops: while pages were late, a checkpoint and a pack got 0.8 to 0.9 cores each within 250 ms. The guess that the 16 read threads
matter was wrong; on a directory they take 4 ms/s. `MaintenanceBudget` now gives packing, cleanup, checkpoints, segment refreshes and compaction what other threads
leave of 70% of the processors, and at least a guarantee that starts at 4% and grows while they wait.

**The first version lost.** Its guarantee doubled and halved in 10 s. The backlog of the history raised it, and it was still high when the step began. One-node clusters side by
side on the quiet machine, at 58,000 events/s and 125,000 to 129,000 tiles/s, in seconds 35 to 65 of the load:

| page p99, ms | run 1 | run 2 | run 3 | run 4 |
| --- | --- | --- | --- | --- |
| Unpaced | 339 | 295 | 377 | 270 |
| First version | 885 | 587 | 372 | 415 |
| First version, with huge pages for heap and code | 231 | 368 | 275 | 291 |

The guarantee now doubles in 4 s, and returns to its minimum once maintenance is idle. One node of 4 cores on the busy machine, with 58,000 events/s and
145,000 tiles/s in pages, used 3.3 cores. Pacing was switched every 30 s within the process. Page p99 of each 10 s, in ms:

| round | paced | unpaced |
| --- | --- | --- |
| 1 | 81, 34, 85 | 175, 143, 30 |
| 2 | 27, 25, 27 | 140, 115, 155 |
| 3 | 44, 59, 25 | 81, 155, 109 |
| 4 | 24, 23, 21 | 24, 45, 28 |
| 5 | 31, 27, 20 | 28, 92, 137 |

None of the 15 paced intervals exceeded 100 ms, against 8 unpaced. Work that pacing deferred can fall into the first unpaced interval; without those, it is 0 and 6 of 10.
A comparison of this version on the quiet machine timed out without a result, so its effect on the highest passing rate, and on the first step after a load, is not measured.

## Other changes

| change | gain by itself | kept |
| --- | --- | --- |
| Huge pages for compiled code (`-XX:+UseTransparentHugePages`) | Nodes side by side, two runs on the busy machine: apply 138 and 138 ms/s against 152 and 145; event loops 64 and 65 against 69 and 76. | Yes |
| Huge pages for ZGC's heap, by `MADV_COLLAPSE` | Apply 141 and 145 against 158 and 166. With the row above, on the quiet machine: apply 86 to 89 against 92 to 100, but the node 3,501 to 3,618 against 3,534 to 3,618. On untouched guest memory the copying took 50 to 110 ms/s. | No: see the commit "Back the heap with huge pages" |
| Prefetching the cells of all shards in common loops | A loss: apply 162 and 188 against 141 and 152. | No |
| 2 read and write threads instead of 48 and 16 | At most 10 ms/s, within the spread between nodes. | No |
| A minor collection every 10 s instead of 2 | 10 to 20 ms/s, for 4.5 GB resident instead of 2.4 to 3.1. | No |
| One reader and writer for each message type | Removes lookups that had 4 ms/s in the profile. | Yes |
| Background S3 requests without the SDK's pipeline | Those calls had about 50 ms/s in the profile, and the pipeline is [two thirds](write-path-on-s3.md) of a small request. Not timed alone. | Yes |
| Pushing event files into the merge nodes' caches | By count, removes 4 of a commit's 12 requests on three nodes, and one round trip before visibility. In the bursts below, the followers' request threads took 129 to 143 ms/s instead of 159 to 189. | Yes |

## Bursts

On the quiet machine: four ingest and merge nodes of 4 cores, two serving nodes of 3 at 20,000 tiles/s, MinIO on tmpfs with 4, and the generators with 6. The offered rate rose from
174,000 to 1,000,000 events/s for 20 s, 10 s after a history of 3M, so every JVM was still compiling. One run each; answers were not checked.

| variant | added delay | 1,000 events/s | visible p99 of the worst second, s | of the last 9 s |
| --- | --- | --- | --- | --- |
| Before | None | 914 | 3.7 | 3.1 |
| Push, direct requests, first pacing | None | 981 | 2.6 | 1.9 |
| The same, with an admission window from 800 ms | None | 967 | 3.9 | 1.6 |
| The same as the second row, with G1 and a pause goal of 10 ms | None | 728 | 10.3 | 10.3 |
| Before | 15..70 ms | 988 | 5.7 | 4.8 |
| Push, direct requests, first pacing | 15..70 ms | 989 | 4.3 | 1.1 |

All but the "before" rows also counted long-running commits against the window. That showed no gain in the drill below, and was not kept.
**The goal of 2 s is missed.** Most of the time is the wait for the acknowledgement: the backlog forms in the first seconds, and the merge nodes then have little spare capacity.
The burst came from a generator process that had just started, so `bench events` now has `--burst-factor`.

One run with that option, on eight shared virtual machines of 6 to 8 vCPUs, gave 658,000 events/s and 13.9 s. Nodes used half of their processors, and had no allocation stall.
Store requests of every kind took 1 to 5 s at times, and the leader changed twice. The generator retransmitted 112,000 TCP segments, and touching new memory cost 5 ms for each MB on MinIO's machine;
neither is proved to be the cause. The packing node made 4,767 reads against at most 1,009 on the others, probably because a stall lowers the rate below the threshold that postpones packing.

## The `ingest-burst` drill on starved processors

Two nodes and the generator shared the busy machine's 6 vCPUs. Of 75 refused reads, visibility probes included, 54 came within 300 ms from a node that took itself for partitioned,
because a heartbeat's round trip exceeded 350 ms. That refusal now also needs 350 ms without any message, or the evidence that readiness uses.

| 8,000 tiles/s after a history of 1M | tiles refused | unanswered, % |
| --- | --- | --- |
| Release 1 | 0; 63† | 0; 2.7† |
| Before | 2 | 10.8 |
| With long-running commits counted against the window (not kept) | 17 | 5.2 |
| Now | 0; 365†; 87† | 0; 34.6†; 20.4† |
| Now, without the warm-up, at a load average of 320 | 0, but about 180 reads and probes over the whole run | 1.1 |

† A build shared the processors during a part of the run.

**So one cause is removed, but parity with release 1 is not shown.** The remaining refusals are mostly reads that waited 900 ms for their snapshot. With this small history,
the read path's warm-up also begins at about the start of the burst.

## The cold history load

Three nodes and the generator on the busy machine loaded 6M events, alternately. Times are processor seconds of all nodes since their start.

| build | load, s | all threads | C2 compiler | HTTP and warm-up | apply and merge |
| --- | --- | --- | --- | --- | --- |
| Release 1 | 21, 22, 24 | 120, 124, 133 | 20, 22, 25 | 4, 4, 4 | 32, 32, 35 |
| Now | 29, 34, 34 | 167, 171, 178 | 40, 56, 50 | 32, 5, 15 | 30, 32, 36 |
| Now, without the warm-up | 29 | 157 | 31 | 6 | 36 |

The work for each row has not grown. About half of the difference is the [read path's warm-up](warm-up.md), which begins at 2M events, and its compilation. The rest is
further compilation, and the checkpoints after each million events (2 to 4 s). The warm-up stays, because the first tiles after a load need it.
