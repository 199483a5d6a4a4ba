# Kafka: continuing only behind a verified record

**Problem.** A broker was restored from a cold backup and grew past the cursor while the node was down, and 100 records were passed. Only the leader epoch was compared, and a restored broker uses its epochs again.

The cursor has a hash of the last record's timestamp, key and value. A reader fetches that record first, after each start and each new connection, since a paused node can miss a restore too.
The hard case is that compaction has removed that record:

| option | result |
| --- | --- |
| Continue | On a real broker, 99 of 350 rows were passed. |
| Stop only if a record before the cursor has a later timestamp than all that were read | Missed when producers set old timestamps. |
| Also stop if the absent record's key does not reappear | Missed when the restored log gets that key, and the records after the cursor were applied before the stop. |
| Keep the hashes of several records | Passes no record, but cannot tell whether the absent ones were compacted or lost, and the table would keep lost ones. |
| **Stop** | Chosen. The two histories give the same bytes, so both earlier fixes were guesses. |

An absent record needs no operator if it precedes the partition's first offset: then no record is before the cursor, which the fetch confirms. That covers retention on an idle topic.
Transaction markers and aborted records between the record and the cursor are fetched again, and must still yield nothing. A cursor that has passed only such offsets remembers where it began.

**Cost.** A compacted topic needs a skip if a node is down for long enough that its last record is replaced and cleaned; `min.compaction.lag.ms` prevents that. The skip continues at the oldest record, because the point of divergence is unknown.
Cursors of releases 1 and 2 have no hash. They continue as their release did, since stopping would ask every operator a question that none can answer.
Their first fetch takes the hash of the record before the cursor, so an idle partition notices each later restore (`PartitionReaderTest.cursorWithoutAHashTakesThatOfTheRecordBeforeIt`). A restore before that fetch leaves no evidence.

**That case is open.** These options were judged by reading. `PartitionReaderTest.cursorWithoutAHashNoticesARestoreBeforeItsFirstFetch` is expected to fail.

| option | why not |
| --- | --- |
| Look up the record before the cursor in the table | A missing row may be a dead letter or a skip, and a present one may come from a producer that sent it again after the restore |
| Compare its timestamp with the upgrade's time | Producers set timestamps, and a restore usually precedes the upgrade |
| Read the partition again from its oldest record | Every upgrade would repeat the topic's events, and an equal version would undo another writer's correction |
