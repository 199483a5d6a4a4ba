# The history checker

## Problem

A recompute at the end of a run cannot see an answer that was wrong for a moment, a session that went backward, or a pin that
expired early. Every response must be checked while real processes fail, for 45 minutes at 87,000 events/s, by code that
shares nothing with the server. [Testing](../docs/testing.md) lists the checks.

## Design

These choices were reasoned; the alternatives were not built.

| choice | alternative | reason |
| --- | --- | --- |
| Check while the run goes on | Store the history and check it afterwards | 45 minutes are 235 million events. The model keeps only a window of versions, the held snapshots and 1,000,000 amendable keys. |
| Take the order from snapshot ids | Search for a linearization | Every acknowledgement and every answer names its snapshot, so there is one candidate order. |
| Retry every write until it is acknowledged | Check both outcomes of an unknown write | The idempotency key turns "unknown" into one snapshot id. A write that committed twice, or earlier than it reports, makes some answer differ. |
| Compare at a watermark | Compare on arrival | An answer can include a write whose acknowledgement is still in flight. A write commits above every snapshot seen before it was sent, so all snapshots up to the lowest such bound are fully known. |
| One checking thread behind a bounded queue | Sample the answers, or partition the model | Every answer is checked and the model needs no lock. A checker that falls behind slows the clients instead of dropping records. |
| Partition with TCP proxies | Packet filters | They need no privileges, and can stall one direction. |

`HistoryCheckerTest` feeds the checker bad histories, and `RollupModelTest` compares the model with DuckDB.

## Dashboard reads

After the read path was rewritten, the checker passed but hardly reached the new code. A session tile omits a day bound that
equals the first or last day, and a node treats a query with an open range as a scan. So the seller series and most marketplace
totals went to the scan pool, and only tiles with random ranges, which rarely repeat, reached the event loop and `ResultCache`.
Rankings covered at most 3 days, in one direction, and no page named a snapshot.

`DashboardReaders` adds these reads to `bin/check-history`. They are a separate client, so the fault tests keep their workload.
To test the gap, `ResultCache` was changed to return a result of a later snapshot than the requested one, and the checker ran
once each way with `--duration 20s --faults --seed 1`:

| clients | tiles checked | outcome |
| --- | --- | --- |
| `--dashboard-rate 0` | 68,087 | passes, and so does `verify` |
| with dashboards | 122,281 | 348 `WRONG_ANSWER` |

For a ranking the model read every seller. It now skips a seller whose amounts, summed over all rows ever added, are below the
tenth row. That bound uses none of the server's structures, and `RollupModelTest` compares the result with a full sort.

## Limits

- It cannot check 20,000 tiles/s; the benchmark samples instead. With 4,000 reads/s and 87,000 events/s offered, the process
  used 2.7 cores in its second minute: 1.2 in the JDK's HTTP client threads, and 0.27 in the checking thread. With 4,500 reads/s
  that thread averaged 65% of a core over 40 minutes and was at 93% by then, so a long run at that rate slows the clients.
- One fault at a time. SIGKILL leaves the page cache intact, so unsynced writes survive, and all nodes share one clock. Power
  loss, clock jumps and overlapping faults are left to the [simulation](simulation.md).
- The model knows only the marketplace schema, and only 1,000,000 keys are ever amended.
- Refusals are not violations during a fault or for 10 s after it; they are only counted.
- The seed fixes the choices but not the timing, so a failure does not replay.

Promises that a history does not check, and what checks them instead:

| promise | why the history cannot | checked by |
| --- | --- | --- |
| An acknowledged event survives a power loss | See above. | [Power loss](power-loss.md), [real machines](real-machine-faults.md), the simulation |
| A snapshot expires within about one more retention period; a pin expires | An answer from an expired snapshot is only checked for its rows. | `RetentionTest` |
| A node answers or refuses within 1 s; it has caught up when it is ready | Latency is only reported, and readiness only awaited. | `SnapshotWaitersTest`, `ScanPoolTest`, `NodeTest`; nothing under load |
| `max_staleness_ms`, `as_of`, daily tags, CSV, gzip, invalid rows, 413, 422 | No client sends them. `verify` reads one export at the end. | The tests in `api/` |
| A request that got 429 wrote nothing; an idempotency key lasts 15 minutes | Every write is retried under its key, and replayed after about 10 s. | `LakeStateTest` for the key; no black-box test for 429 |
| Ties between requests of one snapshot; sums beyond 64 bits; NULL sums | Only one writer's events tie, and amounts are small. | `MergeTest`, `MeteringSchemaTest` |
| `duckdb-view` recomputes any past snapshot | `verify` runs at the last snapshot only. | `InspectionCommandsTest`, `DailyTagTest` |
| An unreachable or full lake, SIGTERM, a disk of another lake, lost derived files | They are not among the random faults. | `UnreachableLakeTest`, `RecoveryTest`, the drills |

## Defects found

| symptom | cause | found by |
| --- | --- | --- |
| `/v1/status` listed 32 of 64 replicas within 300 ms of a node's pause | It omitted the replicas of a silent node, so a lagging shard could not be observed. | `LaggingShardTest` |
| 18,242 data files after 3 minutes at 80 requests/s | One long pin stopped all data cleanup. The first diagnosis, that the test's grace period was not applied, was wrong. A pin now keeps only the files that its snapshot can include. | `FileCountTest`, `RecoveryTest` |

## Three versions of FileCountTest

1. **Counts.** After three times the commits of the first 30 s, a directory could hold 1.5 times its early peak, plus 50
   files. It failed on an overloaded machine, where the commit rate rose after a slow start.
2. **A cohort** (8318f47). Of the files that 1,000 commits created, 90% had to be deleted within 3 minutes.
3. **Ages** (bf26179, kept). After 90 s, no file may be older than 15 s (log, manifests, boundary, tmp), 30 s (derived data)
   or 45 s (events); each limit must be met within a further 60 s. Only packs, the files of a current index checkpoint and what
   the permanent pin and tag hold are exempt.

The second version was reviewed independently of its author, from the code; the first one's failure was not reproduced.

**The first version was wrong.** With correct cleanup a count is the commit rate times the lifetime. The test fixed neither
the rate nor its ratio between the two periods, so a slow start followed by a 1.5 times higher rate fails a correct system.

**The second was weaker.** It was stricter for `manifests/` and `boundary/`, where a leak hid in the 50 files, and for `data/`,
where the first allowed a leak of roughly a quarter. But by calculation the first detected about 7% in `log/`, and cleanup at
half the commit rate; the second allowed 10%, and any cleanup that reached the cohort in 3 minutes.

The third keeps the first one's 90 s, 60 s and 1.5 times 30 s, as ages instead of counts. One run each, on 4 cores, with a
store that skips a share of the deletions in `log/` and `data/`:

| version | no leak | 1% leak | 9% leak |
| --- | --- | --- | --- |
| Cohort | not rerun | not run | passes, with 105 of 1,294 log entries left |
| Ages | passes | fails on `log/` | not run |

A draft of the third exempted only `.sst` files in `index/` and failed: RocksDB's `CURRENT`, `OPTIONS` and empty write-ahead log
never change, so every checkpoint shares the first upload. The test now reads the checkpoint manifests.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Clients

- 20 writers send 80 requests a second, each to both tables. 20% of the events amend, move, cancel, delete, tie with
  or lose to an earlier event. After an unknown outcome a writer retries on the next node with the same
  `Idempotency-Key`. Some requests go to two nodes at once, and some are replayed about 10 s later.
- 256 sessions send tiles and pages to random nodes with `min_snapshot`, and reread snapshots until they expire.
- Dashboards read closed ranges of days, which a node answers on its event loop and caches: popular tiles, marketplace
  totals, the top and bottom ten sellers, and pages of five tiles. 30% of these reads name one of the last 32 snapshots.
  The black-box tests have no such readers.
- 6 holders pin or tag a snapshot, often one about to expire, and read it past its retention. Two hold theirs for the
  whole run.

### Faults

Half of the faults target the leader. The next one starts after every node is ready again.

| kind | effect |
| --- | --- |
| `kill`, `kill_all` | SIGKILL of one node or of all, then a restart with the same disks. |
| `empty_disk`, `kill_all_empty_disks` | The same, with the data directories deleted. |
| `old_disk` | SIGKILL, then a restart with an earlier copy of the data directory. |
| `corrupt_disk` | SIGKILL; half of the node's files are truncated or get one byte inverted. |
| `pause` | SIGSTOP, then SIGCONT. |
| `partition`, `partition_inbound`, `partition_outbound` | TCP proxies stall the bytes between one node and the others, in both directions or one. Clients and the lake stay reachable. |

### Checks

A write must commit above every snapshot that any client had seen when it was first sent. So all snapshots up to the
lowest such bound of the unresolved writes are fully known, and answers at those snapshots are compared with the
model. The model keeps the versions of the last 90 s plus twice the retention, those of held snapshots, and the rows of
the 1,000,000 keys that can be amended; its memory does not grow with the length of the run.

| promise | violation | condition |
| --- | --- | --- |
| An answer equals a recompute; requests are atomic | `WRONG_ANSWER` | The rows differ from the model at the snapshot that the answer names. |
| | `WRONG_SNAPSHOT` | A read, pin or tag names another snapshot than the requested one. |
| | `SNAPSHOT_REUSED` | A write is acknowledged in a snapshot that existed before it was sent. |
| | `COMMIT_TIME_INCONSISTENT` | `committed_at` differs for one snapshot, or decreases. |
| An acknowledged event is saved | `LOST_WRITE` | No answer reaches the last acknowledged snapshot. A run that aborts before its final reads can report it too. Rows missing from an answer are a `WRONG_ANSWER`. |
| Sessions never go backward | `SESSION_WENT_BACKWARD` | An answer is below its `min_snapshot`. |
| A commit is visible in 10 s | `NOT_VISIBLE` | Without a fault in the last 10 s, an answer omits a commit acknowledged before then, or a node refused every read. |
| | `STALENESS_UNDERSTATED` | A later snapshot was acknowledged more than `staleness_ms` before the read was sent. |
| A request commits at most once | `COMMITTED_TWICE` | A replay returns another `snapshot_id`. |
| | `WRONG_ROW_COUNT`, `UNRESOLVED_WRITE` | `row_count` is not the number of rows sent; a write is never acknowledged. |
| Retention, pins and tags hold | `EXPIRED_EARLY` | A retained or held snapshot gets 410 or 404. |
| Errors are as documented | `UNEXPECTED_STATUS` | A valid read, pin or tag request gets a status that the API rules out, such as 500. |
| | `TOO_OLD_TO_CHECK` | An answer names a snapshot that the model no longer keeps. |

A node that exits on its own, or is not ready 5 minutes after a fault, also fails the run. `HistoryCheckerTest` shows each
check firing on a bad history, and `RollupModelTest` compares the model with DuckDB.

### Output

A progress line gives the time of day and, for the past interval, the acknowledged rows (replays included) and each node's answered and
refused session reads and highest `staleness_ms`.

The summary has one row for each fault, from its start until every node is ready, and one for the time between faults.

| column | meaning |
| --- | --- |
| `queries`, `refused`, `p99 ms` | Session reads on the nodes that the fault did not target: their number, the share without a 200, and their latency. |
| `commit gap ms` | The longest time in which no new snapshot was acknowledged. Writers leave a silent node after about 3 s. |
| `visibility gap ms` | The longest time in which no answer named a new snapshot. |
| `ready ms` | From the restart, resumption or healing until every node is ready. |
