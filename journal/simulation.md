# Deterministic simulation

The protocols have windows of a millisecond (an entry that is visible but not synced) that matter only together with a
fault of many seconds (a pause that outlasts log expiry). Runs with real processes reach few of those and replay none.

## Running blocking code on one thread

1. Rewrite the store calls as callbacks. That would complicate production code for a test. Not tried.
2. Virtual threads on a custom scheduler. The Parquet reader then waited for threads of its own, which would have
   parked a task and woken it at a real time. Not tried.
3. `jdk.internal.vm.Continuation`. A wait for a foreign thread blocks the whole simulation, so the order of events stays
   fixed. Chosen. It needs two `--add-opens` options, in tests only.

Tasks are also preempted when they read a clock or submit a task, unless they hold a lock. The test for that was the one
source of nondeterminism: it counted the monitor slots of each frame, and an interpreted frame keeps a null slot for a
released monitor while a compiled frame does not. Seed 4418 failed in a warm JVM and passed in a cold one. Running 600
seeds twice in one JVM had not shown it.

## Cost

On a shared 32-core machine with other jobs running, so the figures are rough.

| version | cores | seeds/s | run |
| --- | --- | --- | --- |
| First; 29 simulated seconds a seed | 12 | 14 | 1,200 seeds |
| 21 simulated seconds a seed, fewer nodes and writes, more faults a second | 12 | 32 | 2,500 seeds |
| Parquet pages decoded on the calling thread (a change made for ingest) | 12 | 47 | 1,500 seeds |
| The same, long enough for the JIT compiler to finish | 10 | 75 | 25,000 seeds |

The profile of the first version was flat apart from the Parquet reader's threads and Jackson (22% of the samples).
C1 alone, or one carrier for virtual threads, changed nothing on 2 cores (1.4 against 1.3 seeds/s).

## Defects found

The last column is the first failing seed of the finished simulation with only that fix reverted, and the share of seeds
that fail. Those seeds are the regression tests. A later change to the protocols changes what a seed does, so the default
300 seeds are the real guard, and a weak one for the second and the last row.

| symptom | cause | fix | seed |
| --- | --- | --- | --- |
| 410 before the retention has passed | An entry's log time is stamped before its write. A write that took seconds used up the retention of the previous snapshot. | The log clock counts a write only up to an allowance (a quarter of the retention, at most 1 s), which is added to the retention. | 10; 3 of 300 |
| 410 for a pinned snapshot | Each node kept the largest log clock offset that it had seen. A restarted leader's clock lags; when an older process took over, the log time jumped. | A follower restarts its log clock from each entry. | 235; 1 of 300 |
| `staleness_ms` 0 for a snapshot 25 s old | A new process, or a snapshot older than 256 observations, fell back to the wall clock. | Observations thin out with age (at most 12.5% or 50 ms too high). Without one, a read of the newest snapshot is retried, and a named snapshot reports 2^53 - 1. | 5; 11 of 106 |
| A node never becomes ready after the change log is lost | Three deadlines started at 0, and the monotonic clock was negative. The real clock starts at 0, so this was latent. | They start at the smallest value. | 12; 5 of 300 |
| 404 for `snapshot=S`, naming someone else's tag | The scan cache shared the failure of a concurrent read of a deleted tag. | A caller reads for itself after a shared 404 or 410. | 185; 5 of 700 |
| With one replica, a dead node's shards stay unserved for over 30 s | Each change of leader restarted the removal timeout, and the leadership moved 13 times in 20 s. | A node keeps its count across its terms. | 47188; 1 of 100,000 |
| Those changes of leader, on a healthy network | Peers kept sending heartbeats to a restarted node's previous process, at the same address, for 10 s. They replaced the current ones, so the node took its peers for failed. The first fix hid this; it was found by asking why the leader had moved. | Such a heartbeat only introduces its sender (`PeersTest`). | 47188 |

For a named snapshot that was superseded before the process started, an estimate from wall clocks would read better than
2^53 - 1, but it is not a bound. `committed_at` gives that estimate to whoever trusts the clocks.

Two failures were defects of the checks: the fault injector deleted a segment between its write and its sync, so that it
never counted as written, and the expiry check followed a snapshot id that late acknowledgements kept raising.

## The run of 100,000 seeds

At commit 1ee7416: 2.07 million simulated seconds, 3.5 million acknowledged writes, 12.5 million checked answers and
246,000 failovers. Six seeds failed.

- 32217, 85028, 86085, 89427 and 93283 reported an index ahead of the change log. In the first, cleanup had expired the
  segment between its write and its stalled sync, so the check never saw it as written. With that case added to the check
  all five pass on the same production code, and the mutation that writes the index first still fails at seed 21.
- 99254 reported a ready node that was 10,026 ms stale. The node served a newer snapshot, but its apply task had been
  preempted while waking readers, before it updated the progress that the check and the peers read. The progress is now
  updated first.

The range ran twice more, split over ten 8-core guests. At af2315c, which had neither correction, 5 seeds failed: 71817 and
99019 on the change log check, and 37564, 43231 and 99254 on readiness. At bf26179, which differs in production code only by
the reordered announcement, all 100,000 passed: 2.07 million simulated seconds.

At db60830, with streamed changes, drains and schema changes, all 100,000 passed at the first attempt, at 55 to 86 seeds/s on each of ten
8-core guests: 2.10 million simulated seconds, 3.2 million acknowledged writes, 10.9 million checked answers, 255,000 failovers and
12,000 completed drains. 940,000 of the answers, in 42,855 seeds, came from backfilled views, and 2,984 seeds had a backfill that overflowed.

## Removing the protections

Each row is one mutation of the production code at commit 1ee7416. Each fails within the first 21 seeds.

| invariant | mutation | first seed | violation |
| --- | --- | --- | --- |
| Creating an entry fails if it exists | `put` instead of `putIfAbsent` | 1 | Two contents of one snapshot |
| Durable before served | Followers read with `get` | 1 | Applied an entry that is not durable |
| | The leader takes a write's timeout for success | 1 | The same |
| An id is never reused | No boundary check after an append | 19 | 6 ms of staleness reported for 10,943 |
| | No boundary check after a read | 7 | 37 ms reported for 12,609 |
| Committed, rejected or unknown | Proposals are not deduplicated | 9 | A request in two snapshots |
| | Idempotency keys are ignored | 1 | The same |
| | Ingest deletes its files after an unknown outcome | 19 | A referenced file deleted |
| A committed file exists | A commit below the orphan boundary is accepted | 13 | A committed file is missing |
| | Cleanup deletes above the orphan boundary | 4 | The same |
| Each change is applied once | A gap in the change log counts as empty | 2 | Wrong answer |
| | A shard checkpoint holds a later state than its id | 1 | Wrong answer |
| | The index holds a later state than its id | 1 | Wrong answer |
| | The index is written before the change log | 21 | An index checkpoint ahead of the change log |
| The highest version wins | A tombstone does not block a late event | 5 | Wrong answer |
| Expiry never takes what is held | A pin of an expired snapshot is granted | 2 | Wrong commit time |
| | A manifest's pins load as none | 6 | 410 for a pinned snapshot |
| | Shards free held versions | 1 | A held snapshot stays unreadable |
| | A restore starts after a held snapshot | 19 | The same |
| | A shard reads a freed version | 1 | Wrong answer |
| | Cleanup deletes held checkpoints | 6 | A held checkpoint deleted |
| A returning node catches up | Shards are published and served before they have caught up | 2 | An answer older than the node's start |
| | Readiness ignores the shards' staleness | 10 | Ready while 10,169 ms stale |
| | Checksums are not verified | 4 | A task throws |
| Sessions never go backward | Inline reads ignore `min_snapshot` | 4 | An answer below the token |

Three mutations survived 300 seeds at first, each because a second mechanism repaired the damage. An index ahead of the
change log causes a gap, which is regenerated, and a deleted held checkpoint is rebuilt; both now have a direct check of the
store. A checkpoint under a wrong id was rejected by the id inside it, so that mutation was replaced by one that changes
only the content.

A disk from another lake and a damaged local index are rejected by the RocksDB code, which the simulation replaces.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### What is real

Everything behind `Node` is production code: ingest, the sequencer, merge, the key index, serve, maintenance, the Parquet
files and the wire format of messages. These parts are replaced, and have tests of their own; see [Testing](../docs/testing.md).

| part | in the simulation |
| --- | --- |
| Threads and clocks | Each task is a continuation on a seeded event queue. It is suspended in every store operation and, at random, when it reads a clock or submits a task. A monotonic clock has an arbitrary origin. |
| TCP | Encoded messages with a delay. |
| The object store | A map in which a write is visible before it is durable, and a delete is never synced. A listing is atomic. |
| Local disks | Temporary directories. An operation takes no time, and a crash does not interrupt it. |
| HTTP and request parsing | Clients call the roles as the endpoints do. |

An administrator adds a table and columns, and creates, drops and replaces views, some of which overflow.
Key buckets split, by their size and at arbitrary times.
Requests have at most 10 rows, so the limits on bytes and rows are not reached.

### Settings and faults

Each seed draws 1 to 5 nodes, their roles, 1, 2 or all replicas, 1 to 8 shards, 1 to 4 key buckets, a retention of 0.4
to 6 s, maintenance intervals, latencies and a subset of the faults. A fifth of the seeds add 2 to 5 readers, in two regions 80 ms apart. Faults last for 6 to 45 s; a single one for up to 25 s.

| target | faults |
| --- | --- |
| Process | Crash or shutdown of one node, crash of all. Restart with the same, an old or an empty disk, or on another port. Pause of one task, one node or all nodes. Added and drained nodes. Changes of `--replicas`. A node that never returns. |
| Network | Delay, loss, reordering, duplication. Two-way, one-way and partial partitions. |
| Store | Stalls. Errors before, during and after a write. Failed writes that happen up to 15 s later. Put-if-absent refused for its own write. Outages for one node or all. Power loss, which drops unsynced writes and restores deleted objects. |
| Derived data | Change log segments, checkpoints and rollup segments deleted or corrupted. Local files lost, or with a flipped bit. |
| Wall clock | Jumps of up to 3 days in either direction, on each node. |

A crash, pause, error or power loss can also be aimed at one step of a store operation, such as the moment between the
creation of a log entry and its sync.

### Checks

Snapshot N is the first content of log entry N that became durable. Expected answers come from a recompute over the
events, which shares no code with merge, rollups or queries.

| when | check |
| --- | --- |
| A commit | Its files are durable. Its events are whole requests, each committed at most once, with at most one for an idempotency key. |
| An acknowledgement | The request is durable in the snapshot that it names. A request that only got 4xx is in none. |
| A node applies an entry | The entry is durable and has the one true content. |
| An answer | It equals the recompute at its snapshot and satisfies `min_snapshot`, `snapshot`, `tag` and `max_staleness_ms`. `staleness_ms` is a true bound. Unless a snapshot was named, it is not older than the lake was when the node started. |
| An answer from a new view | The view is ready at that snapshot. Every backfill ends within 30 s after the faults. |
| A 410 | The retention has passed by the true clock, and no acknowledged pin or tag holds the snapshot. |
| A 404 | The tag was deleted. Or the view was not in the lake when the request was sent, was dropped since, or begins after the requested snapshot. |
| A delete or a checkpoint | No referenced data file or held checkpoint is deleted. No index checkpoint is ahead of the change log. |
| Always | No task throws. No leader removes itself. A node becomes ready at most 1 s stale, and stays ready at most 10 s stale. |
| After the faults | Within 30 s each: every drain completes and every node is ready after its restart, a request commits and is visible, and every held snapshot is readable on every serving node. The next commit is visible in 10 s. In a tenth of the seeds, the snapshot before it must expire. |
| At the end | After a power loss, a new reader finds exactly the history in the lake. |

The summary counts how often rare paths were reached, such as a failover, a manifest reload, a regeneration of the change
log, a hedged read or the load of an archived snapshot. The default run fails if one of them never was.
