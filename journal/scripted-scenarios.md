# Scripted scenarios instead of regression seeds

## Problem

A seed replays only on its commit. With their defects put back, seeds 185 and 47188 passed, as did all default seeds. The simulation also
replaced the key index with a map, and accepted any 404 for an added view.

Searching for new seeds after each change would take 100,000 runs for the rarest defect. A script that orders the requests and faults takes
under a second, and survives changes to the order of tasks. Each runs under five seeds, which draw only latencies and rows.

## Mutations

Each was applied alone to the production code. Every scenario failed under all five seeds.

| scenario | mutation |
| --- | --- |
| `slowLogWriteDoesNotShortenTheRetention` (seed 10) | The leader's log clock counts the whole write |
| `successorOfARestartedLeaderKeepsPinsAndSnapshots` (235) | A follower keeps its largest log clock offset |
| `newProcessDoesNotTakeStalenessFromItsWallClock` (5) | Without an observation, staleness comes from the wall clock |
| `oldSnapshotDoesNotTakeStalenessFromTheWallClock` (5) | The same, and `Freshness` keeps the last 256 observations |
| `lostChangeLogIsRegeneratedUnderANegativeMonotonicClock` (12) | The deadline of the gap check starts at 0 |
| `readOfASnapshotDoesNotShareThe404OfADeletedTag` (185) | `ScanCache` shares a 404 |
| `failedMemberIsRemovedAlthoughTheLeadershipKeepsMoving` (47188) | A change of leader clears the counts of unreachable members |
| `heartbeatsForAnEarlierProcessDoNotHideLivePeers` (47188) | `Peers` ignores the echoed incarnation |
| `reportedProgressIsNeverBehindAnAnswer` (99254) | Readers are woken before the progress is updated |
| `leaderWithoutPeersAndStoreRemovesNoHealthyMember` | A leader without the store proposes removals to whoever leads |
| `leaderWithoutTheStoreIsReplacedAfterTwoSeconds` | The timeout is 3 s |
| `nodeWithoutTheStoreGetsMissedEntriesFromTheLeader` | No `ResendEntries` |
| `laggingNodeForwardsReadsOnlyToAMuchFresherPeer` | Always forward beyond 1 s; never forward below 5 s |
| `restartedClusterTakesEventsOnlyOnceEveryNodeHasItsShards` | No `StartupGate` |
| `slowApplyOfFewRowsHoldsIngest` | The age of invisible events is 0 |
| `laggingNodeFindsAnAddedView`, `laggingNodeFindsAReplacedView` | `SchemaRetry` does not retry a parse; a read |
| `repairOfATagSurvivesALaterSnapshotThatExceedsTheHeap` (1176) | `SnapshotSpill` does not call `coverHolds` |
| `otherNodesAnswerEveryReadOfTheLatestWrite` | A bucket has one owner. The scenario survives an unannounced shutdown, and `listLiveOwners` without the second owner |

Past defects that already had a scripted unit test were put back too, and each test failed: a shared 503 (`ScanCacheTest`), a sync on a hung store
(`LogFollowerTest`), a stalled replica that holds ingest (`IngestServiceTest`), packs that a pin keeps (`LakeStateTest`), a returning node's buckets
(`MembershipTest`), no reconnection without file descriptors (`TcpTransportTest`), a read that outlives the server (`HttpServerTest`), a long first key
(`IndexEncodingTest`), a cached export (`ServeServiceTest`), a view after 2^32 commits (`ShardTest`) and an index of another history (`MergeServiceTest`).

Two tests survived their mutation at first.

- In `MergeServiceTest` the node restored a newer checkpoint over the foreign index, so the check of the history decided nothing. The test now deletes the checkpoints.
- The scenario of a leader without the store waited for a commit. A failed write of the simulated store can land later, and did. It now waits for the failover first.

## What the exact check of a 404 found

13 seeds among the first 123 failed. A node whose log lagged answered 404 for a view that existed, even when `min_snapshot` or `snapshot` named a
snapshot that had it, and clients do not retry a 404. Real processes did the same after a pause, on all three HTTP query endpoints (`LaggingSchemaTest`).

Comparing `min_snapshot` with the node's log would not cover tags, or a client without a token. The node now reads the end of the log before it denies
a view, as it does for a tag. Concurrent requests share that read. A statement on a PostgreSQL connection does not do this yet.

## The real key index

Each simulated disk is a temporary directory, in `/dev/shm` where that exists. The index reads through the C library, which rules out a file system
in Java. Its one input from the host is whether a read missed the page cache, which chooses the merging thread; the seed draws that. A crash
cannot interrupt a local file operation, so lost files and flipped bits stand in for torn writes. Seeds 1 to 2,000 pass.
