# Debezium: resent batches and replaced runs

Found by an independent model tester, on real Kafka Connect and Debezium. Lost Produce responses deleted 7 of 601 live rows. A paused worker that resumed
took 3,753 of 6,003 rows back, with idempotence on. No partition stopped.

## Cause

A tombstone or a read has no position. Without an offset gap it got the partition's highest version, on the assumption that it follows the latest change.
The repeated change that would have corrected it was then dropped as applied.

## The rule

The source has one history of changes for each partition. A connector run sends a contiguous part of it, in order, and starts no later than the end of what
earlier runs got acknowledged. Its producer may append a batch twice, directly after itself and with the same timestamps. Runs overlap if a worker was paused.
So the changes in the topic have no hole, and only compaction removes any. Every record is then one of three things, and is never written on a guess:

| the record is | proof | effect |
| --- | --- | --- |
| Current | A change beyond the latest position. Or no position, but its run sent the latest change, no offset is missing, and its timestamp is above all up to that change. | Written above every version so far. |
| Superseded | A change at an earlier position, or a tombstone, with no offset missing: the original was read. Or its run was replaced, or its key encoding was left, and it is no new change. | Dropped, or written with a version that loses to every later row of its key. |
| In doubt | Anything else. | Waits in the cursor, where the next record of its key replaces it. |

A record without a position is its key's state after the previous change *of its own run*. That is what the first proof establishes: a copy cannot have a higher
timestamp than its original, whatever the clock did in between. A waiting row is written when the newest run sends a new change, because that run has then
repeated all that lay between, so the row is its key's last record. A new change of a *replaced* run proves nothing of the kind, and releases no row.

Runs are ordered by their ids, which are UUIDs of version 7, or else by first appearance. A worker's clock can misorder two runs. Changes do not depend on that order,
and a run that sends new changes alone for a minute counts as the newest. Reads and tombstones do: after a worker that was 10 minutes ahead, a second tester's snapshot was ignored.
A run's clock is ahead by at most the least delay from a commit to its record, so those of an unknown run now stop the partition if that delay could explain its earlier id.
The reads of a successor whose clock is behind are told from a paused worker's by [their positions](debezium-read-positions.md).

Two things are not proved: the write of waiting rows [after 3 s of silence](debezium-earlier-states.md), and their write when they exceed the cursor's size.
Both keep the key correctable, so the error ends with the replay. Between partitions, [another rule](debezium-versions-across-partitions.md) applies.

## Not built

| option | why not |
| --- | --- |
| A source position for each key in the key index | Changes the merge, the recompute, the Iceberg query and three formats, and a tombstone still has no position. |
| A transform that gives each record a position | A plugin to install in every worker, and topics of the released configurations would stop. |
| Drop every record of a replaced run | Its offset commit can still succeed, so a third run may start after a change that only it sent. |

The example connectors now also enable idempotence. The rule does not rely on it.

## Tests

`DebeziumFaultModelTest` checks every key after every record, with resent batches, overlapping runs, failovers and compaction. Its first runs found these holes in the fix:

| finding | fix |
| --- | --- |
| A replaced run that was ahead released the rows of the newest run's unfinished replay | Only the newest run releases rows. |
| A repeat replaced a waiting new change, and counted as applied | Without a gap, it leaves that row; with one, it inherits the wait. |
| A resent MySQL row counted as a second change of a compressed transaction | An equal position and image is the latest change. |
| A replaced run's blocking snapshot did not hold back the changes before it | Its time is recorded too. |

With up to 20,000 seeds instead of 150 it found more, and the test now has those seeds:

| finding | fix |
| --- | --- |
| Lost rows: compaction left a resent batch's second copy of the key that a replay was waiting for, at an earlier position | Any later record of that key ends the wait. |
| A repeat of a waiting change was never written in a quiet table | It leaves the row as it is. |
| A resent read left an older waiting row of its key, which was written later; or it had no version with GTIDs | After a gap, it waits in that row's place. |
| A change with an out-of-date previous commit passed a blocking snapshot | Its time alone decides. |
| A change of the key's type released the rows of an unfinished replay, and a read with a GTID had too low a version | They are discarded; it gets its transaction's version. |

`DebeziumFaultTest` has the single cases.

## Cost

Cursors have format 3. After a restart of the connector, the reads of an incremental snapshot wait up to 3 s until that run has sent a change to the partition.
A replaced run's reads only fill missing rows.

## Compaction

A replaced run's record can be its key's last, so compaction removes the right one before a lagging consumer reads it; found by reading. The topic itself is then wrong.
A partition of a compacted topic now stops at a replaced run's record, if offsets are missing since it last reached its end.
If all earlier records of the newer run are gone too, it stops at that run's next record, if the stale one has a timestamp after that run's start.

The rest has no fix. In one history, run 1 queues a read of row 1 in its producer and pauses; run 2 updates the row; the read is appended, and compaction removes the update.
In the other, run 1 sends two reads of the row, compaction removes the first, and run 2 sends nothing. Both leave one missing offset and the same read, with the same timestamp.
`min.compaction.lag.ms` does not tell them apart, and stopping at each gap would halt every compacted topic. `DebeziumFaultTest` has all three cases, the last as an expected failure.
