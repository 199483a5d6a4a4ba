# Copies and transactions larger than one commit

## Problem

A commit must fit the heap of the ingest node and of every merge node. A first copy, a resync or one `UPDATE` can have any size, and no reader may see a part of it.

## Options

| option | verdict |
| --- | --- |
| Stage files, and reference them all in one entry | The merge would take the whole table as one snapshot, and hold up every other view for as long. Not built. |
| Answer the affected views from the last complete snapshot | Its undo log would have to stay for the whole copy, and a page would mix two snapshots. Not built. |
| Write parts in ordinary commits, and record the snapshots in between as a *gap* | Chosen. The merge and the shards do not change, and reads get one more check. The cost is 503 for those views while the parts are written. |

To keep a gap short, all events are found and validated on local disk before the first part is written. A stop for a bad row therefore leaves the tables readable.
A resync compares both sides with a grace hash join and writes only the differences, so it usually fits one commit and opens no gap. `verify --source` is the same join.
Only a copy into tables without events skips the disk.

## Wrong guesses

- **That the next owner can just continue from the committed position.** It groups transactions differently, and its first small commit would close the gap over the parts of a later transaction.
  Positions are opaque, so it cannot tell when it has passed them. Each part now stores the count and checksum of its changes. The next owner reads exactly those, or else copies.
- **That a copy can delete what the database lacks.** With `dropped_partitions = 'keep'`, an automatic copy after `ADD COLUMN` would have deleted the kept history. Such a copy stops and asks.
- **That an added column needs no gap.** Until it is copied, it is NULL where the database has values. Its gap hides only views that are newer than the column, so dashboards keep their figures.

## Bounded state

A past tag can name any snapshot, so a gap is never forgotten. Beyond 64, the oldest neighbours are merged, unless that would hide a retained, pinned or tagged snapshot.
A merged gap refuses some snapshots that were right, and never shows one that was not.

## Tests

`SourceFaultTest` draws the buffer and commit sizes from its seed, and reads every snapshot; 40 seeds passed. Without the replay above, 2 of its 6 default seeds fail, and 2 without the gap of a part.
`LargeSourceTest` copies and then updates 400,000 rows of 1 KB through nodes with 256 MB of heap, and kills the owner in the middle of each.
