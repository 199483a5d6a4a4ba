# The promises under faults

The newest check comes first; the earlier ones follow.

## The fourth check: release 0.4.0

Someone who wrote none of the code recorded the clients of three nodes, and compared every answer with a model in Python. TCP proxies between the nodes made two-way, one-way and partial partitions of 6 to 14 s.
The other faults were kills of the leader, of both merge nodes and of all nodes, pauses and wiped disks. Retention was 4 s, and the load average at the starts 33 to 119.

| commit | seed | workload and lake | requests | events | answers | faults, of which partitions | flagged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6ed2f344 | 4201 | Joins, new views, sessions, pins and tags; a directory | 736 | 242,173 | 8,707 | 11, 6 | 0 |
| 6ed2f344 | 4202 | The same on MinIO, 2 replicas | 619 | 226,390 | 6,993 | 11, 6 | 0 |
| 6ed2f344 | 4203 | Schema changes, erasures, a rebuild and a restore; a directory | 682 | 41,838 | 1,671 | 7, 3 | 0 |
| 356f4be7 | 4204 | As 4201, 2 replicas | 753 | 223,656 | 7,603 | 11, 6 | 2 |
| fc105130 | 4206 | As 4203, with an offline rebuild, 2 replicas | 527 | Not counted | 1,245 | 5, 1 | 1 |

No run lost an event. In 4206, 0.3 s after a column with a `DEFAULT` was dropped, current rows still had it, with NULL in the 61 rows written since. The model expects the default, and the manual states neither.
The two flagged requests of 4204 created a tag of the newest snapshot during a partition, and got 409. By their times, the first attempt timed out and committed at the partition's end.
The manual gives 409 for such a repetition, and the checker does not know that. Not checked: Kafka, sources, push, TLS, power loss, wrong clocks and peak rates.

### A paused node on a clone

Nodes were paused, and resumed on a clone of 5 to 30 s that kept the fingerprint. Eight cases on a directory passed: leader, follower, both, two pauses, and peers that restarted meanwhile.
On MinIO with requests of 0.7 s, **a leader acknowledged three requests on a clone of 11 s**, in one of seven tries, and then refused the original. The events were in the original at the end; why was not traced.
That run kept no log, so its cause is inferred. Reading the code gave two, and `BoundStoreTest` reproduces both:

- A pause within a read-back made the renewal's write count as one request, although it includes a check. That raised the limit from 7 s to as much as 20 s, and fits the run.
- A write could join a challenge from before the pause, which the clone has. This needs no slow store.

b5ae1fca fixes both. Afterwards ten slow and five other cases on MinIO passed, with all 6,353 acknowledged events. A node that never had a peer was not tried.

### Changes to tests since 6e941dd1

| test | as strict as before? |
| --- | --- |
| `RollingUpgradeTest` | Yes: it has its original assertion of no refusal again, but now runs without other classes beside it |
| `FileCountTest` | **Slightly weaker:** the count of held checkpoints gets 60 s, and the test deletes pins that no client received. Its limits are unchanged |
| `BackfillPacerTest` | **Weaker by 20 ms:** the target now excludes the idle latency |
| `LoadServiceTest` | Its two new cases retry any failure but 422, ten times; the older cases are unchanged |
| `AlterTableTest` | Its erased `email` now equals the default, and so no longer shows the erasure; `ChangedSchemaSqlTest` does |
| `SourceRulesTest`, the simulation and the others | As strict or stricter |

## The third check: joins, sources and compared loads

### Method

Joins, direct sources and `load --on-conflict` added paths between a commit and an answer. Someone who wrote none of them recorded every request and response of about 30 clients
while nodes failed, and compared the record with a model in Python. Each node had a network namespace, tokens and a heap of 2 GiB. Retention was 10 s, and two faults could overlap.

- Joins of two and three tables, and one that was dropped and created under load, were read with single-table views: as tiles, pages, CSV and SQL, in sessions and transactions,
  and at pins, tags and past tags. About a quarter of the reads had a seller's token.
- PostgreSQL committed numbered transactions, one in 1,000 with 350,000 drawn changes. A counter row in each answer told the model which transaction the other views had to equal.
- `load` ran with `keep`, `replace` and `fail` beside corrections of an equal version. Some runs were killed.

### Results

| run | commit | cluster | acknowledged requests | events | database transactions | finished and killed loads | corrections beside `keep` | answers | faults | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3151412c | Three nodes, a directory, an erasure | 738 | 45,497 | 480 | 5, 4 | 127 | 9,119 | 5 | 0 |
| 2 | c94ddd8d | Two nodes and three readers, MinIO, 2 replicas | 244 | 214,923 | 1,671 | 3, 33 | 7 | 10,099 | 16 | 0 |
| 3 | 0e6f22ae | Three nodes, a directory | 1,895 | 524,250 | 1,497 | 21, 14 | 301 | 17,568 | 18 | 0 |

The faults were kills of one node and of all, SIGTERM, drains, pauses, empty and old disks, two-way and one-way partitions, slow links, lost links to the store and the database, and crashes of the database.
Of the compared results, 22,990 were of joins, 2,788 of a source, 11,385 for sellers and 7,051 at pins or tags. `verify` and `verify --source` exited with 0 after each run.
The checker detected all 26 defects that were planted in the record of run 1, such as one cent in a join, half of a database transaction, and a reverted correction.

`bin/check-history` passed at c94ddd8d, with 292,777 events, 71,820 tiles and all ten kinds of fault.

| promise | verdict |
| --- | --- |
| An acknowledged event survives, and an idempotency key commits once | Held |
| An answer equals the recompute at its snapshot, also over joins, and for a seller | Held |
| Sessions never go backward; pages, transactions, pins and tags keep one snapshot; `staleness_ms` is a bound | Held |
| A source shows the database after one committed transaction, never goes backward, and no fault stops it | Held |
| `keep` reverts no correction, `fail` stops at one, and an abandoned `replace` reverts nothing | Held |
| Responses have `Cache-Control: no-store` | Held |

Not checked: Kafka, MySQL, DDL and concurrent transactions in the database, a source's lag, `REVOKE` and the grant lease, SQL time zones and units, TLS, power loss, wrong clocks, backups, and peak rates.

The machine had 32 cores and a load average of up to 230, so the runs say nothing about speed. Recoveries overlapped later faults: after the kill of all nodes, almost nothing was answered for 30 s in run 2
and for 40 s in run 3. Visibility within 10 s was checked only between faults.

### Findings

- **A join was refused a grant by a rule that the manual lacked:** every column with the name of the sellers' dimension must be equated with it. The manual now says so.
- Of 48 reproductions of earlier bugs in storage, rollups, commands and HTTP, 43 passed at 3151412c and none showed its bug. Three that wait for a race were stopped early, two after 240 s and one after 24 s.
  One expected a rerun of `load` to skip a corrected row; it now gets the conflict that the changelog lists, and passes with `--on-conflict keep`. One needs a scan of over 1.5 s, and got one of 1.2 s, as on release 3.

## After release 1

### Problem

Relays, slices, segments, bucket splits and lazy restores changed nearly every path between a commit and an answer. Someone who wrote none of
them checked the promises on real machines, and read the changes to fault tests since 974b564.

### Promises

| promise | check | verdict |
| --- | --- | --- |
| An acknowledged event survives any crash | Every group on every node at the end; `verify` | Held |
| An answer or page equals a recompute at its snapshot; a request is atomic | Every answer against the model | Held |
| A session never goes backward | Every `min_snapshot` | Held |
| A commit is visible in 10 s under normal load | Answers from 10 s after every node is ready | Held in the runs below; **broken** by three test clusters on 2 vCPUs |
| An idempotency key commits once | Duplicates, retries and replays | Held |
| Retention, pins and tags hold across restarts | Holders; `verify --tag` at the end of runs 2 to 4 | Held |
| `staleness_ms` is a bound; `committed_at` never decreases; errors are as documented | Every response | Held |
| Splits, backfills and changes of `--replicas` change no answer | The model; `verify` for the new view | Held |
| Views may exceed the heap | Readers with small heaps | Held with 512 MiB; **broken** with 192 and 256 MiB |

Not checked here: SQL and PostgreSQL sessions, CSV apart from `verify`, Kafka, refusals of sellers, wrong clocks, copies of a lake, several regions,
relay trees of over two levels, a power loss of MinIO, and the peak query rate.

### Method

The history checker, its model and its workload are unchanged since release 1. It ran with `--url` from a copy whose client sends half of the requests
over HTTP/2, and half of the single-seller tiles with that seller's token. All traffic had TLS. It offered 600 to 2,000 reads/s, 30% of them for one seller.
Retention was 10 s. The machines were AMD EPYC guests of uneven speed, linked by tunnels that use their CPUs.

| cluster | lake | nodes | sellers |
| --- | --- | --- | --- |
| A | MinIO | Three of 6 vCPUs with every role; four readers of 3 vCPUs | 5,000 |
| B | MinIO | Three of 6 vCPUs that ingest and merge; four readers of 3 vCPUs | 30,000 in run 1, then 60,000 |
| C | A directory | Three with every role and a reader of 256 MiB, on the lake's machine of 8 vCPUs | 20,000 |

| run | commit | faults |
| --- | --- | --- |
| 1 | 4e4ec78 | Kills and pauses of the leader and the relay; two wiped disks, and all; corrupt disks; two-way and one-way partitions, also from the store; a kill of MinIO; power loss of one node and of all |
| 2 | af98dd3 | SIGTERM; a partition from peers and store during a backfill; old and corrupt disks; a bridge; readers cut off; a pause of three nodes; power loss of all |
| 3, 4 | 225fa2d, dc5a0c1 | A kill; wiped disks of a merge node and the relay; a partition; power loss of all. A and B had a backfill |

C had no partitions, and lost power with its lake eight times. Recoveries often overlapped the next fault, so visibility was checked in only part of a run.

### Results

| run | `--replicas` | offered events/s | final buckets | events | tiles | result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 A | all | 87,000 | 12 | 29.3M | 1.11M | Passed |
| 1 B, two readers of 256 MiB | 2, 3, 2, all, 2 | 30,000 | 12, from 4 | 11.8M | 0.79M | Passed |
| 1 C | all, 2, all | 17,400 | 11, from 4 | 5.3M | 0.35M | Passed |
| 2 A | 2, 3, 2 | 87,000 | 19, from 12 | 37.2M | 0.95M | Passed |
| 2 B, 192 and 256 MiB | all | 30,000 | 32, from 2 | 8.0M | 0.34M | **Failed** |
| 2 C | 2 | 17,400 | 50, from 2 | 6.5M | 0.30M | Passed |
| 3 A | 2, all, 2 | 87,000 | 18, from 12 | 20.8M | 0.52M | Passed |
| 3 B, 512 MiB | all | 50,000 | 9, from 4 | 12.2M | 0.27M | Passed |
| 3 C | all | 17,400 | 6, from 2 | 4.2M | 0.21M | Passed |
| 4 A | 2, all, 2 | 87,000 | 18, from 12 | 20.5M | 0.52M | Passed |
| 4 B, 512 MiB | all | 50,000 | 9, from 4 | 13.9M | 0.30M | Passed |
| 4 C | all | 17,400 | 5, from 2 | 4.1M | 0.20M | Passed |

No run had a wrong answer or lost an event, and `verify` always exited 0. In 2 B the readers' heaps were over 90% full, one stayed unready for 5 minutes, and one of
192 MiB exited with `OutOfMemoryError`. That is not fixed, and was not repeated: runs 3 and 4 have a larger heap, which the manual now requires.

### Findings

- **A checkpoint of a pin or tag could be destroyed.** Of 16,000 new simulation seeds at af98dd3, four failed that check. In the two that were traced first, a corrupt
  local segment was uploaded unchecked. Taking the same message for the same cause was wrong: seed 905513 was a late manifest. Both are fixed, and seeds 800,001 to 805,500 pass at dc5a0c1.
- **Eviction waited 15 s for the background download** after a restart, and applies with it. Fixed; run 4 no longer had that error.
- **Recovery is slow with small heaps.** After a power loss, readers of 512 MiB were all ready in 83 and 106 s, and refused 33 to 41% of the reads until then.
- **Restarts at peak are slow on these machines.** A killed node of A was ready 15 and 23 s after its start with 2 replicas. With all shards it first answered after 23 s, and ended its warm-up after 40 s.
- **In 4 B the wiped reader logged 52 times that a shard had lost a segment,** and restored those shards. Probably cleanup deleted the segments before the reader had downloaded them.
- **A fifth seed failed because the JVM could not create a thread,** and passes alone. Probably segment mappings, which wait for the collector, reached `vm.max_map_count`:
  a simulation had 13,500 of them at one moment, and real nodes under 850.

### Changes to fault tests

| change | as strict as before? |
| --- | --- |
| Harness, `RecoveryTest`, `ElasticityTest`, `ClusterSizeTest`, `DerivedDataCheck`, `MergeServiceTest`, the simulation's faults and 404s | Stricter |
| `S3StoreFaultTest`, `DirectoryStoreTest`, `SequencerTest`, `CommitLogTest`, `MaintenanceTest`, `KafkaIngestTest`, `MergeGuardTest`, `IngestServiceTest` | Yes: new cases and new signatures |
| `UnreachableLakeTest`, `S3LakeTest`, the simulation's readiness check | Yes: fd0a0bd relaxed them, and 986e09f restored them |
| `ShardCheckpointsTest` | Yes. Its second writer now follows a deletion, because an intact checkpoint is no longer replaced; a new case covers that |
| `PeersTest`, `TestCluster` | Yes, but their members were changed so that they use no relay |
| `RestartTest` | Its heap grew to 1,100 MiB so that it still writes a class archive; the assertions stay |
| The simulation's commit times | **Weaker, by design.** A time may be corrected, and the check uses the production `CommitTimes` for that. `CommitClockTest` compares with true times |
| `ResponseSenderTest` | **Deleted** in 0fe54ef. Tests of stalled exports remain, but none counts the formatted chunks |

The tests that release 1 had weakened are restored: 100 and 500 commits in `ElasticityTest`, exit code 1 for a remaining thread, C2 on every machine, exact 404s, scripted scenarios
and the real key index. With the defects of seeds 185 and 47188 put back, their scenarios failed under all five seeds, as did `equallyStaleNodesWithLateHeartbeatsStayReady` without its fix.

The system does not pass all restored tests on a guest of 2 vCPUs. One run each; every violation is `NOT_VISIBLE`:

| test | af98dd3 | release 1 |
| --- | --- | --- |
| `ElasticityTest`, all shards | **4 violations** | Passed |
| `ElasticityTest`, 2 replicas | **2,229 violations** | Not run |
| `ElasticityTest`, six nodes | Passed | Not run |
| `HotSellerExpiryTest` | **519 violations** | 3,092 violations |

These were not repeated after 8be969e, which changes thread priorities below 4 processors.

## The second check: rankings, SQL, lookups, backups and erasure

### Method

The history checker ran with `--url` beside a second client, which wrote its own table and compared every answer with its own model:

- top N at the newest snapshot, pins, tags, past tags and a dropped view; row lookups;
- SQL tiles and statements of the engine (windows, joins, `HAVING`, `COUNT`), in sessions, at tags and in transactions of 27 s;
- `staleness_ms` and `max_staleness_ms` against its acknowledgements; that a request with 429 wrote nothing;
- every row of `diff`; a restored lake's totals, rows, tags and `verify`, after a `backup` and a `restore` were killed;
- the erased value in the table's Parquet files, in the lake and a later backup, and as bytes on the nodes' disks.

Each cluster had three nodes with every role and a reader of 512 MiB (256 in runs 2 and 7), with tokens, without TLS, and with a retention of 10 s. The reader's rollups stopped growing
on its heap in runs 2 and 3, so it read mapped shards. Runs 3 and 6 had a guest for each node, run 4 one of 8 vCPUs, and the others 6 cores of a busy machine.

The faults were a kill, a pause of 14 s, wiped disks, two nodes stopped for 96% of 20 s, and a kill of all. On guests that kill was a power loss, in run 4 with the lake.
Runs 3 and 6 added partitions. Run 5 is `bin/check-history` alone, on three nodes, with its ten faults.

Not checked: Kafka, sellers' tokens, TLS, HTTP/2, splits, wrong clocks, a power loss of MinIO, and peak rates. The acknowledgement's wait was checked only through visibility.

### Results

| run | commit | lake | `--replicas` | checker's events | tiles | checker | second client |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5bbdd81 | Directory | 2 | 2.0M | 146,000 | Passed | **Failed: two past tags never became ready** |
| 2 | c88125bc | MinIO | all | 2.6M | 141,000 | **11 `UNEXPECTED_STATUS`** | Passed |
| 3 | b3b1f6b0 | MinIO | all | 9.3M | 457,000 | **7 `UNEXPECTED_STATUS`** | **Erasure timed out** |
| 4 | b3b1f6b0 | Directory | 2 | 5.3M | 410,000 | **4 `UNEXPECTED_STATUS`** | **Erasure timed out; one `72000`** |
| 5 | 9c64a608, then b448053a | Directory | all | 6.0M | 676,000 | Passed | Not run |
| 6 | 0604a94b | MinIO | 2 | 6.6M | 339,000 | Passed | Passed, without an erasure |
| 7 | 0604a94b | Directory | all | | | Not run | **Erasure timed out** |

No run had a wrong answer, a lost event, a session that went backward or a `NOT_VISIBLE`, and `verify` always exited 0. Recoveries overlapped later faults, so visibility
was checked in only part of each run. A rebase during run 5 made its launcher rebuild. That build raced with another, whose incomplete jar kept the first attempts at runs 6 and 7 from starting.

### Findings

- **After an erasure, a past tag stayed at 0% for good.** Its scratch buckets restored and rewound every few seconds. 126d6eae fixed it, and the client's 14 past tags of the later runs
  became ready. One node with a few hundred rows did not reproduce it.
- **After a crash, an erasure's last phase can take 10 minutes.** The client's timeout was 5. The cause is a pin of 10 minutes that nobody holds: that of a SQL transaction
  on a killed node, or possibly of a `POST /v1/pins` whose reply was lost. No request lists pins, so an operator cannot delete it. Run 4 had completed 626 s into the phase, and run 3 was stopped before.
  Run 7 completed after 612 s, 3 s after such a pin had expired. As in run 2, the value was then in no file of the lake, the backup or the nodes.
- **The checker does not know the 409** that a past tag gets during an erasure, which the manual states. All 14 of the 22 violations that it printed were that one. Its own past tags
  also made `erase` exit with 409 nine times in run 2.
- **A SQL transaction lost its snapshot** in run 4, with `72000`: its node was paused for longer than the retention. That is a refusal, but the manual does not name the case.
- **A node can answer over 10 s stale after a pause or partition has ended,** with a true `staleness_ms`: up to 18 s in run 3, and 28 s in run 1.
- In run 1 a rebuild on the reader logged `MissingExtentException` once. It was not traced.

### Times of the commands

One run at 5bbdd81: three nodes and the commands on one AMD EPYC guest of 8 vCPUs, and a directory lake of 11 to 12M events with 3.4M groups. Ingest continued at 17,400 events/s,
and was visible within 0.19 s of sending. The last phase of `erase` was shortened afterwards, in 81b9a39e.

| command | seconds | result |
| --- | --- | --- |
| `backup`, full | 10.5 | 1,462 MB |
| `backup`, 30 s later | 4.4 | 216 MB |
| `restore`; until a node answers; until it is ready | 9.4; 17.9; 24.9 | 1,239 MB |
| `diff`, one seller | 3.5 | 149 rows |
| `diff`, all | 5.1 | 804,272 rows |
| `erase`: finding the keys; `key_index`; `event_files`; `replaced_files` | 3; 68; 21; 199 | 1,554 rows |

### Changes to fault tests

`RestartTest` (d1f51414) is as strict: it keeps its counts, and the first process's log lines can no longer satisfy them. `EraseTest` (b448053a) is stricter.
