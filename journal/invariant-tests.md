# Tests of the invariants

A test that passes says little about a protection unless it fails without it. Each protection in
[the tables below](#details-and-measurements) was removed from the production code, one at a time, and the nearest unit
tests were run. Two are left to the [simulation](simulation.md), which has mutations of its own: that ingest keeps its
files after an unknown outcome, and that a returning node catches up before it publishes its shards.

## Defects found

Each of the first six was reproduced by a test before it was fixed.

| symptom | cause | test |
| --- | --- | --- |
| A slow client received 9.6 MB of a 20.2 MB response | Netty's `IdleStateHandler` fires its first event even while a write progresses. | `HttpServerTest` |
| A peer stayed unreachable after a brief shortage of file descriptors: 0 of 100 messages arrived | A channel that was never created does not complete its close future, which removed the route. | `TcpTransportTest` |
| While the store hung, a log sync never ended, and each one stayed on the heap | The sync had no timeout. `GET /v1/tags` and reads with `max_staleness_ms` use it. | `LogFollowerTest` |
| A scan without `min_snapshot` got 503 while the shards lagged | The scan cache shared the refusal of a caller with a higher `min_snapshot`. | `ScanCacheTest` |
| A page of 1,000 queries was computed whatever its size | The row limit applied to each query alone. | `ServeServiceTest` |
| The apply thread failed during a shutdown, which exits with status 1 | It woke a waiting read on an event loop that had terminated. | `HttpServerTest` |
| None observed | The scan cache chose a continuation's executor after attaching it, so a read could start on a scan thread. | None |

One more defect was fixed afterwards. A key index from another history of the same lake id was used once the log had reached its
snapshot id, and the totals were then wrong. It took a lake that was restored from a backup and a node that kept its data
directory. Each index write now records the id and commit time of the newest snapshot (`HistoryAnchor`); without the
check, `MergeServiceTest` gets wrong groups.

## Mutations that survived at first

| mutation | why it survived | change |
| --- | --- | --- |
| Inline reads ignore `min_snapshot` | The test's query counted as a scan, so it was never read inline. | It reads the combined totals. |
| No timeout for a stalled response | The timeout for idle connections closed it instead. | An older idle connection must still be open. |
| An export is formatted ahead of the socket | Over a socket, the client sees the same bytes. | `ResponseSenderTest` withholds each write's completion. |
| A key index that is ahead of the log is used | No test had one. In the first new test, the subscriber reported a gap and the bucket was rewound. | The subscriber does not request regeneration. |
| No bound on a subscription's buffer | No test had a slow subscriber. | `MergeGuardTest` |
| A cell wraps | `ShardTest` passes; `QueryModelTest` does not. | None |

## Mutations

All 79 fail a test. The table names the first test that failed. The fsync tests read JFR's `jdk.FileForce` events, which
give the order of the syncs but not their order relative to the link.

| mutation | failing test |
| --- | --- |
| `Files.move` instead of a hard link | `DirectoryStoreTest.putIfAbsentHasExactlyOneWinner` |
| The start-up probe accepts any store | `DirectoryStoreDurabilityTest.startupCheckRefusesAStoreThatOverwrites` |
| No fsync of the file | `DirectoryStoreDurabilityTest.writeSyncsTheParentOfADirectoryThatAnotherProcessCreated` |
| No fsync of the directory | `DirectoryStoreDurabilityTest.writeSyncsTheParentOfADirectoryThatAnotherProcessCreated` |
| No fsync of a new directory's parent | `DirectoryStoreDurabilityTest.writeSyncsTheParentOfADirectoryThatAnotherProcessCreated` |
| No fsync in `getDurable` | `DirectoryStoreDurabilityTest.durableReadSyncsTheDirectoryOfAnEntryThatAnotherProcessWrote` |
| The log is read with `get` | `CommitLogFailureTest.entryIsNotReturnedUnlessItIsKnownToBeDurable` |
| A write's timeout counts as success | `SequencerTest.writeThatTimesOutWithoutEffectIsRepeated` |
| No boundary check after a write | `CommitLogTest.pausedWriterCannotReuseAnExpiredSnapshotId` |
| No boundary check after a read | `CommitLogTest.laggingReaderDoesNotTakeAnExpiredEntryForTheEnd` |
| The boundary is not raised before deleting | `CommitLogTest.laggingReaderDoesNotTakeAnExpiredEntryForTheEnd` |
| A failed boundary check counts as boundary 0 | `CommitLogFailureTest.failedBoundaryCheckIsNeitherACommitNorAnEndOfTheLog` |
| A failed or conflicting write counts as a rejection | `SequencerTest.writeThatConflictsWithItsOwnRetryIsCommitted` |
| Proposals are not deduplicated | `LakeStateTest.appliesAResubmittedProposalOnce` |
| Idempotency keys are ignored | `LakeStateTest.excludesARetriedRequestThatSharesAFileWithANewOne` |
| A proposal below the orphan boundary is accepted | `MaintenanceTest.pausedIngestCannotCommitAFileThatWasCleanedUp` |
| Cleanup deletes above the orphan boundary | `DataCleanerTest.keepsAFileThatCanStillCommit` |
| Cleanup deletes referenced files | `MaintenanceTest.newLeaderFinishesTheCleanup` |
| No grace period | `MaintenanceTest.replacedFilesOutliveTheirPackByTheGracePeriod` |
| A shard checkpoint's ids are not checked | `ShardCheckpointsTest.deletesACorruptOrMisplacedCheckpointInsteadOfLoadingIt` |
| A shard checkpoint holds the newest state | `QueryModelTest.answersEqualTheModel` |
| The index holds a later state than its id | `MergeFaultTest.appliesEachChangeExactlyOnce` |
| The index is written before the change log | `MergeServiceTest.stopsMergingAtBoundWhileChangeLogIsUnwritable` |
| A gap in the change log counts as empty | `MergeServiceTest.reportsGapAndRewindsOneReplicaOnce` |
| A change buffer accepts a range after a hole | `MergeGuardTest.bufferOfASlowSubscriberStopsGrowingAndResumesWithoutAHole` |
| A shard accepts a gap | `ShardTest.applySkipsShardsThatAreAheadAndRefusesAGap` |
| The state machine accepts a gap | `LakeStateTest.refusesAGap` |
| A tombstone does not block a late event | `MergeServiceTest.reportsGapAndRewindsOneReplicaOnce` |
| The later event wins, whatever its version | `MergeServiceTest.reportsGapAndRewindsOneReplicaOnce` |
| An update beats a delete of the same version | `MergeFaultTest.appliesEachChangeExactlyOnce` |
| The retraction is computed from the new row | `MergeFaultTest.appliesEachChangeExactlyOnce` |
| Each shard is read at its newest snapshot | `QueryModelTest.answersEqualTheModel` |
| Time zone rules come from the JDK | `SchemaDefinitionTest.bucketsWithStoredRulesOnly` |
| A cell whose sums are 0 is dropped | `QueryModelTest.answersEqualTheModel` |
| A group without rows is returned | `QueryModelTest.answersEqualTheModel` |
| An emptied cell keeps its memory | `ShardTest.memoryOfVanishedSeriesIsFreed` |
| The sum of only NULLs is 0 | `QueryModelTest.answersEqualTheModel` |
| A cell wraps | `QueryModelTest.answersEqualTheModel` |
| A query's sum wraps | `ShardTest.sumExceeds64BitsAndReturns` |
| Ingest does not evaluate the views | `EventParserTest.refusesJsonRow` |
| Inline reads ignore `min_snapshot` | `ServeServiceTest.refusesASessionThatIsAheadOfTheShardsUntilTheyCatchUp` |
| The scan cache ignores `min_snapshot` | `ScanCacheTest.neverSharesAnAnswerBelowMinSnapshot` |
| The scan cache ignores the format | `ScanCacheTest.neverSharesAcrossQueriesFormatsSnapshotsOrStalenessLimits` |
| The scan cache ignores expiry | `ScanCacheTest.neverSharesAnExpiredSnapshot` |
| The scan cache ignores an answer's age | `ScanCacheTest.sharesARunningAndARecentReadButNotAnOlderOne` |
| A pin of an expired snapshot is granted | `LakeStateTest.retainsASnapshotForTheRetentionAfterItsSuccessor` |
| Unreadable manifests count as an empty state | `CommitLogFailureTest.unreadableManifestIsAnErrorInsteadOfAStateWithoutPins` |
| A shard reads a freed version | `ShardTest.concurrentReadersSeeWholeSnapshots` |
| A shard frees held versions | `ShardTest.concurrentReadersSeeWholeSnapshots` |
| A pin keeps every later version | `ShardTest.oldPinCostsMemoryOnlyForTheGroupsThatChanged` |
| Held checkpoints are deleted | `ShardCheckpointsTest.keepsTheRestorePointItsSpareAndEveryHeldCheckpoint` |
| A restore starts after a held snapshot | `ShardCheckpointsTest.restoresFromBeforeAHeldSnapshotThatHasNoCheckpoint` |
| The change log expires with the retention window | `ShardCheckpointsTest.keepsTheRestorePointItsSpareAndEveryHeldCheckpoint` |
| Cleanup ignores pins | `DataCleanerTest.longPinKeepsOlderFilesButNotThoseWrittenAfterIt` |
| A pin stops all cleanup | `DataCleanerTest.longPinKeepsOlderFilesButNotThoseWrittenAfterIt` |
| A key index of another lake is used | `RocksKeyIndexTest.rejectsIndexOfAnotherLakeOrBucket` |
| A key index that is ahead of the log is used | `MergeGuardTest.discardsALocalIndexThatIsAheadOfTheLog` |
| A node of another lake is accepted | `TcpTransportTest.refusesANodeOfAnotherLake` |
| `StoredFormat` skips its checksum | `CommitLogTest.neverReadsACorruptEntryAsData` |
| An event file's checksum is skipped | `EventFilesTest.corruptOrMissingFileIsAnError` |
| An index download is not verified | `RocksKeyIndexTest.fallsBackFromDamagedCheckpoints` |
| Reading continues while requests are queued | `HttpServerTest.stopsReadingFromAClientThatPipelinesWithoutReading` |
| Pipelined requests run concurrently | `HttpServerTest.answersPipelinedRequestsInOrder` |
| No timeout for a stalled request | `HttpServerTest.closesAConnectionWhoseRequestStalls` |
| No timeout for a stalled response | `HttpServerTest.abortsAnExportThatIsNotRead` |
| An aborted request keeps its reservation | `HttpServerTest.abortedRequestCommitsNothingAndReleasesItsMemory` |
| No bound on request bodies | `HttpServerTest.refusesARequestBodyWhileAnotherFillsTheBudget` |
| No bound on responses | `HttpServerTest.refusesALargeResponseWhileAnUnreadExportFillsTheBudget` |
| An export is formatted ahead of the socket | `ResponseSenderTest.formatsAChunkOnlyAfterThePreviousOneWasWritten` |
| No bound on queued scans | `ScanPoolTest.fullQueueRefusesScansButNotPointQueries` |
| No timeout for a queued scan | `ScanPoolTest.refusesAScanThatWaitedForASecond` |
| No bound on waiting reads | `SnapshotWaitersTest.refusesAWaiterBeyondTheLimit` |
| No bound on the ingest queue | `IngestServiceTest.fullQueueRefusesButAnyRequestFitsAnIdleOne` |
| Ingest ignores the visibility lag | `IngestServiceTest.visibilityLagHoldsRequestsUntilTheSlowestReplicaCatchesUp` |
| No bound on queued proposals | `SequencerTest.queueDropsProposalsBeyondItsLimitDuringASlowWrite` |
| No bound on a send buffer | `TcpTransportTest.dropsMessagesForAPeerThatDoesNotRead` |
| A channel without a file descriptor keeps its route | `TcpTransportTest.reconnectsAfterTheProcessRanOutOfFileDescriptors` |
| No bound on unflushed changes | `MergeServiceTest.stopsMergingAtBoundWhileChangeLogIsUnwritable` |
| No bound on a subscription's buffer | `MergeGuardTest.bufferOfASlowSubscriberStopsGrowingAndResumesWithoutAHole` |

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### The commit log

| invariant | protection | test |
| --- | --- | --- |
| Creating `log/N` fails if it exists | `DirectoryStore` links the file instead of renaming it | `DirectoryStoreTest` |
| | `S3Store` sends `If-None-Match: *` | `S3StoreTest` |
| | A node probes the store's conditional writes when it starts | `DirectoryStoreDurabilityTest`, `S3StoreFaultTest` |
| Nothing is acknowledged or served before it is durable | A write syncs the file, its directory and each new directory's parent | `DirectoryStoreDurabilityTest` |
| | A follower syncs the directory of each entry that it reads | `DirectoryStoreDurabilityTest`, `CommitLogFailureTest` |
| | `Sequencer` publishes an entry only after a write that succeeded | `SequencerTest` |
| A snapshot id is never reused | `CommitLog` raises a boundary before deleting, and checks it after each write and read | `CommitLogTest` |
| | On S3 the pointer to the boundary is replaced only with `If-Match`, and never lowered | `S3StoreTest`, `S3StoreFaultTest` |
| A commit is committed, rejected or unknown | After a timeout or a conflict, the outcome comes from reading the log | `SequencerTest` |
| | A retried write to S3 recognizes its own object by a write id | `S3StoreFaultTest` |
| | A failed boundary check is an error | `CommitLogFailureTest` |
| | `LakeState` applies a proposal id, and an idempotency key, once | `LakeStateTest` |
| | Ingest never deletes a file | `SimulationTest` |
| Nodes of one cluster share one store | `SameStoreTransport` drops a peer's messages until each has read the other's challenge | `CopiedDirectoryTest`, `CopiedBucketTest` |
| | `BoundStore` fails the operations that reach a copy | `BoundStoreTest`, `S3StoreFaultTest` |
| Every node and release decides an entry alike | Limits come from the log, and an unknown feature level stops the node | `CommitLogTest` |
| | No outcome depends on the schema compiler, which has its own stack | `SchemaChangesTest`, `DdlLimitsTest` |
| One wrong wall clock does no lasting harm | `CommitClock` takes a filtered median, and `CommitTimes` corrects a log that is ahead | `CommitClockTest` |
| A Kafka record or a part of a file commits once, in order | `LakeState` refuses a commit unless each of its cursors is at the expected position | `LakeStateTest` |
| A committed file exists | `LakeState` refuses a file from below the orphan boundary | `MaintenanceTest` |
| | `DataCleaner` deletes only unreferenced files below that boundary, after a grace period that the log records | `DataCleanerTest`, `MaintenanceTest`, `SimulationTest` |
| | A pack is read back from the store before it can replace its sources | `EventFilesTest` |
| | `DirectoryStore` opens a missing key's directories and looks again, which ends an NFS client's cached "not found" | `DirectoryStoreTest` |
| | A merge checks the checksum of each source, and `LakeState` refuses one whose sources are gone | `EventFilesTest`, `LakeStateTest` |

### Views

| invariant | protection | test |
| --- | --- | --- |
| Each change is applied exactly once | A shard checkpoint holds its snapshot id and exactly that state | `ShardCheckpointsTest`, `QueryModelTest` |
| | The change log is written before the key index | `MergeServiceTest`, `MergeFaultTest` |
| | A gap in the log, the change feed or a shard's snapshots is an error | `LakeStateTest`, `MergeServiceTest`, `MergeGuardTest`, `ShardTest` |
| | A subscription switches replicas only between chunks, whose cuts depend on the log alone | `ChunkedMergeTest`, `BucketEntriesTest` |
| The highest version wins, forever | `SnapshotMerge` compares versions, also those of tombstones | `MergeServiceTest`, `MergeFaultTest` |
| A retraction hits the group that the addition hit | The retraction is computed from the stored row | `MergeFaultTest` |
| | Time zone rules come from the lake | `SchemaDefinitionTest` |
| An answer is that of one snapshot | Every shard is read at the same snapshot | `QueryModelTest` |
| | A reader validates each block after reading it, and only a block's last row changes in place | `ConcurrentReadTest` |
| | A ranking skips a series only by a bound that holds at the reader's snapshot | `RankingModelTest` |
| A group exists exactly when it has a live row | Each group counts its rows, and each nullable sum its values | `QueryModelTest`, `ShardTest` |
| No committed event can stop the pipeline | Cells and sums carry beyond 64 bits | `QueryModelTest`, `ShardTest` |
| | Ingest refuses a row on which a view's expression overflows | `EventParserTest` |
| `staleness_ms` is a true bound | `LogEndRelay` answers only from a store operation that began after the request arrived | `SimulationTest` |
| A session never goes backward | Inline reads and `ScanCache` honor `min_snapshot` | `ServeServiceTest`, `ScanCacheTest` |

### Schema changes

| invariant | protection | test |
| --- | --- | --- |
| A repeated change is applied once | `SchemaChanges` compares the base version and the DDL | `SchemaChangesTest` |
| A new view is read only where it is exact | Every bucket confirms its last step, and `ReadableViews` checks each answer's snapshot | `SchemaChangesTest`, `SimulationTest` |
| | A node loads no checkpoint of a schema that it has not read | `ShardCheckpointsTest` |
| No committed row stops a merge | An overflow during a backfill drops the view; afterwards, events of an older schema are refused | `SchemaChangesTest`, `SimulationTest` |
| An added column changes no existing view | `verify` shows a view only the columns that it was created over | `ChangedSchemaSqlTest` |

### Expiry and recovery

| invariant | protection | test |
| --- | --- | --- |
| Expiry never takes what a reader holds | Pins and expiry are ordered by the log | `LakeStateTest` |
| | An unreadable manifest is an error, not a state without pins | `CommitLogFailureTest` |
| | A shard keeps held versions, and refuses to read a freed one | `ShardTest` |
| | Cleanup keeps the checkpoints and the change log that restore a held snapshot | `ShardCheckpointsTest` |
| | A pin keeps the event files of its snapshot, through merges too, and no later ones | `DataCleanerTest`, `MaintenanceTest`, `SimulationTest` |
| | An old pin keeps only the differences that it can see | `ShardTest` |
| | `ScanCache` checks the retention before it shares an answer | `ScanCacheTest` |
| A returning node catches up before it answers | Shards are published once they have caught up; reads are refused until then, and readiness needs a lag of at most 1 s | `SimulationTest`, `NodeTest` |
| | A key index of another lake, or one that is ahead of the log, is discarded | `FileKeyIndexTest`, `MergeGuardTest` |
| | A key index from before a lake was restored from a backup is discarded (`HistoryAnchor`) | `MergeServiceTest`, `OperationsTest` |
| | `TcpTransport` refuses a node of another lake | `TcpTransportTest` |
| | Stored objects, event files, and each filter and block of the key index have checksums | `CommitLogTest`, `EventFilesTest`, `FileKeyIndexTest` |

### Access control

| invariant | protection | test |
| --- | --- | --- |
| Only a valid token is accepted | One algorithm; the cache is keyed by the whole token, and expiry is checked on every use | `TokenAuthenticatorTest` |
| A role reaches only its routes | A route cannot be declared without a permission, which is checked before the body is kept | `HttpAccessTest` |
| A seller sees only granted views | `QueryParser` checks the newest grants before a read, and `ReadableViews` after it; SQL is planned against a `Catalog` of those views | `GrantTest`, `SqlSchemaChangeTest` |
| A seller reads only its rows | `QueryBuilder` adds the filter to every plan, and so to its text and its cache key | `QueryParserTest`, `TileReaderTest`, `SellerIsolationTest` |
| | Every protocol queries through `ServeService.parse` and commits through `IngestPath` | `ArchitectureTest` |
| Callers cannot disturb each other's pins or idempotency keys | Both belong to a principal, and the log limits pins | `LakeStateTest`, `HttpAccessTest` |
| Only a node of the lake can send a message | Mutual TLS with certificates that are bound to the secret | `TlsTest`, `TcpTransportTest` |
| A web page cannot use a node that has no secret | `SameOriginAuthenticator`; a signature before the first frame | `HttpAccessTest`, `TcpTransportTest` |

### Every queue is bounded

| queue | bound | beyond it | test |
| --- | --- | --- | --- |
| Request bodies, parsed rows, results and the ingest queue | A share of the [memory account](../docs/operations.md#isolation) | 429, 413 or 422 | `MemoryAccountTest`, `FairnessTest` |
| Accepted connections | The [descriptors and heap](../docs/operations.md#isolation), less a reserve | Others are closed | `FairnessTest` |
| TLS handshakes | 4,096 of clients and 1,024 of nodes, for 10 s | The oldest is ended | `TlsTest` |
| Verified tokens | A 32nd of the heap | Verified again | `TokenAuthenticatorTest` |
| Pipelined requests | One is processed at a time | The node stops reading the socket | `HttpServerTest` |
| A stalled request or response | 30 s; 30 to 60 s | The connection is closed | `HttpServerTest` |
| The text of a CSV export | One chunk | Formatting waits | `HttpServerTest`, `Http2ConnectionTest` |
| The results of a page | 2,000,000 rows from each node | 422 | `ServeServiceTest` |
| Queries in an event loop's sockets | 100 ms of work, once that has been exceeded 20 times in a row | 429 | `LoadShedderTest` |
| Scans | 4,096, half of them for one owner, for 900 ms | 429 | `ScanPoolTest` |
| Reads that wait for a snapshot | 50,000 | 429 | `SnapshotWaitersTest` |
| Requests that wait for a read of the log | 5 s | 503 | `LogFollowerTest` |
| Committed events that are not visible on the slowest replica | 1.5 s of age; and 1 s of rows at the recent apply rate, 0.25 s between replicas, plus one large request. At least 50,000 rows, or down to 1,000 after the age was exceeded. A replica that is 2 s behind another, or stalls behind it for 2 s, does not count | Ingest waits; 429 after 3 s, or at once if 0.5 s of rows and over 100,000 wait | `AdmissionWindowTest`, `IngestServiceTest`, `ServingScenarioTest` |
| Proposals at the leader | 10,000 | Dropped, and sent again | `SequencerTest` |
| Messages to a peer | 32 MiB a connection | Dropped, and sent again | `TcpTransportTest` |
| The changes of one commit, and the rows that it replaces | Chunks of about 256 KiB; rows over 1 KiB are read one at a time | The merge yields | `LargeCommitTest` |
| The groups that one commit changes | A ninth of the heap | They are summed on the local disk | `LargeCommitTest`, `SimulationTest` |
| The events of one log entry | 1/32 of the heap, or one commit | They wait for the next entry | `SequencerTest` |
| Merged changes that are not in the lake | 8 MiB a bucket, and 1/32 of the heap | Merging waits | `MergeServiceTest` |
| Filters of the key index in memory | 3/4 of the memory that the JVM leaves | The largest are read from the disk | `FileKeyIndexTest`, `DirectoryCacheTest` |
| Temporary file of a compaction | 256 GiB, and half of the free disk | The runs stay apart | `CompactionTest` |
| Index runs that wait for compaction | 32 flushes a bucket | Flushes wait, then merging | `MergeServiceTest` |
| Changes that a replica has not applied | 48 MiB a subscription, and 1/64 of the heap | Dropped, and requested again | `MergeGuardTest` |
