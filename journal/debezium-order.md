# The order of Debezium changes

## Problem

Release 1 used a change's source position as its version. A position is not the commit order: PostgreSQL logs an insert before it waits for the
unique check, a key change is a delete and a create at one position, and a MySQL replica has its own files. `verify` confirmed the wrong rows.
Against the sources themselves (`DebeziumDifferentialTest`), release 1 lacks rows of both databases before the first fault.

## Options

| option | result |
| --- | --- |
| Version = offset in the partition | Converges, but each replay takes rows back for a while, and partitions are not comparable. |
| A better position, such as (previous commit, LSN) | Needs 128 bits, and MySQL has none that survives a failover. |
| Drop everything below the highest position | Loses changes for good: after a restart the previous commit can be out of date, and compaction can remove an original and leave only its replay. |
| Built first: the partition's order decides, and positions only prove a repeat | An unproven replay is applied to its end, so a mistake is temporary. |

The first three were rejected by reasoning, not built. Versions stay at least as high as positions, so those of release 1 remain comparable. Its
cursors lack the last position; guessing it from `highest` cannot tell a replay from a failover, so the reader fetches the last 1,000 offsets again.

A row that moves between partitions still needs a global order. 13 more bits order the last 4 MiB of a transaction before the previous commit.
Beyond that, and after a failover to lower positions, its delete stops the partition. A handoff through the cursors would cost a commit for each move.

## Doubts

A NULL that the converter replaced by 250 looks like a real 250. But a change's `source.snapshot` is itself a NULL with the default `"false"`, so it
shows the converter's setting. Snapshot reads have no such field, so the example connectors add a header.

A snapshot does not delete the rows that it lacks, because a filtered one looks the same. One that begins a new connector run stops the partition instead.

## Gaps in the offsets

Transaction markers leave a gap after every transaction, so nearly every repeat on such a topic was unproven.

| option | result |
| --- | --- |
| Trust gaps if `cleanup.policy` lacks `compact` | Needs `DescribeConfigs`, and loses changes if the topic was compacted earlier. |
| Give an unproven repeat its position's version | Loses a change whose original was compacted, if the replay has a lower position: PostgreSQL's first transaction after a restart, or another MySQL server. |
| Built first: forget gaps and tombstones at the partition's end | Compaction keeps each key's latest record, so a consumer without lag has read them all. A consumer that lags from before the gap until the replay still applies it. |

The first two were rejected by reasoning. The random test now also reads a topic that grows, and checks that without lag a replay changes no row
(with GTIDs, none that it would not change without gaps).

## What the tests found in the new rule

| test | finding |
| --- | --- |
| Differential, first PostgreSQL run | A replay's last change is at the last position, so it was applied again. As a delete of a moving row, it stopped its partition. |
| Random replays and compactions | After a dropped delete and a gap, the tombstone of a later delete of that key was ignored. The first 5,000 seeds passed. |
| The same | With GTIDs, a replay from another server was compared by file position, both with a compacted range and within a transaction. |
| Two cases in one partition | One gap, or one tombstone without its delete, made every earlier change unproven, so a replay took an unrelated row from 333 to 300. The cursor now keeps the change before the first gap, and the tombstones' keys. A first version gave up at a gap after the tombstone, which a real broker's compaction produced at once. Stopping instead would halt compacted topics at ordinary restarts, and a skip could only apply the same replay. |
| Reading | A snapshot from an earlier position, with neither a run id nor a `first` marker, silently reset the order. It now stops the partition. |

After the fixes, 60,000 seeds of each of three kinds of source pass (on the final state only). Long differential runs, with
Debezium 3.7.1, Kafka 4.4, PostgreSQL 18 and MySQL 9.6, were equal after every fault:

| seed | encoding | faults for each database | PostgreSQL commits | MySQL commits |
| --- | --- | --- | --- | --- |
| 2, before the fix within a transaction | No schemas, compressed binlog | 25 | 25,447 | 15,852 |
| 3 | Schemas | 17 | 13,551 | 12,418 |

## No key goes back

Applying an unproven replay in order showed rows at earlier states: on a backlog with a gap and a replay, behind a blocking snapshot, after a skip and
in MySQL's last transaction. It also dropped an envelope without `sequence` whose position was below another key's.

| option | result |
| --- | --- |
| A version that is a function of (previous commit, LSN) | The first transaction after a restart has an out-of-date previous commit, so one change has two versions. If compaction left only the replay, it loses for good. |
| Version = LSN, raised only for a create that waited | Needs the LSN of every recent delete, without a bound. |
| A second, hidden version column | Changes the merge, the recompute, the Iceberg query and every stored format. A tombstone still has no position. |
| A table of positions by key, rebuilt from the topic | Compaction removes the records that it is rebuilt from. |
| Chosen: defer the last doubtful row of each key in the cursor, until the partition's end | There, a key's last record is its state once the replay has ended. That rests on Kafka's guarantee, not on positions. |

The first four were rejected by reasoning. Positions remain as bounds: a new change's version is at least its position's, so a row just below a position
loses to that key's later changes in the merge. That applies late envelopes and corrected dead letters key by key, and lets a long replay leave the
cursor early. With GTIDs the bound comes from the transaction's number, because the binlog position differs between servers.

The result is more code than before, not less. `DebeziumModelTest` now checks every key after every record, with gaps, compaction between any two
records, stale previous commits, both kinds of snapshot, and failovers to overlapping positions. What it found:

| finding | fix |
| --- | --- |
| A change that compaction hid looks new when it is replayed, although a tombstone or a read of its key is later | Such a row has its run and its record's time. A change of another run passes it only with a later time. |
| A deferred read got the version of the last change before it, and lost to a late change | It gets the version just below the next change. |
| A blocking snapshot on a MySQL replica with lower positions reset the order, so the next replay was new | Only an accepted new snapshot without GTIDs resets it. |
| A gap in MySQL's last transaction was forgotten at the partition's end | It is kept until the transaction ends. |

Two histories can give the same records: a connector that has finished, and one that stalls behind its snapshot or tombstone. Waiting for the next change
would leave a deleted row in a quiet table for good, so the rows are written after 3 s and also stay deferred, and a replay corrects them. With such stalls
the model checks the final state only. It does not reach the size at which rows are written early; one scripted test does.

## Connectors without a run id

The new model always sends a run id, and had replaced a random test that sends none. Restored, that test ended with wrong rows for MySQL with GTIDs, first at
seed 463: a replay from a replica with higher positions passed for a transaction out of order, and after another restart its remainder was dropped as known.
Without a run id, such a transaction now lowers the origin's highest number, and 6,000 seeds end with the source's rows. In 18 of them, none among the default
600, a repeat after a gap shows a state older than the source's; in the two that were read, the lake was still catching up in order.

The cursor now keeps the last 64 GTIDs of changes without a run id, so their replay is a repeat on any server. A first version kept them after a lower number had passed for new,
and lost the rest of that replay. The test had become weaker than its original. It now requires the source's rows after every record; only while a row waits
behind a gap with GTIDs, and until that replay has ended, may a key catch up, in order. The original checker was wrong at seeds 1568, 3956, 4398 and 5692;
in the first two, which an independent model review traced, a waiting row catches up in order.
