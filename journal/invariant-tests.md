# Tests of the invariants

A test that passes says little about a protection unless it fails without it. Each protection in
[docs/invariants.md](../docs/invariants.md) was removed from the production code, one at a time, and the nearest unit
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
