# Debezium: expired tombstones after an upgrade

Found by an independent model tester. On real PostgreSQL, a release 2 node was stopped, 5 of 20 rows were deleted, and compaction removed their tombstones.
The upgraded node kept all 5 without a stop.

## Cause

The check of `delete.retention.ms` counts from the partition's first read or its last record's timestamp. Cursors of formats 1 and 2 have neither, and the upgrade counted as the first read.

## Fix

Such a cursor counts from the latest of three times: the source's time of its last change, that of its snapshot, and the lake's creation. A source time in the future is ignored.
Format 1 has no source time, so the timestamps of the records that it fetches again count too.

`DeleteRetentionTest` shows it: 8 of its 14 cases failed before. The others are upgrades that must not stop.

## Cost

No cursor shows when its node last saw the partition's end. So a partition that was quiet for longer than `delete.retention.ms` stops if its very next offset is missing, as it does without an upgrade.
