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

- **That a dropped source can close its gap.** That showed a part of the first copy for good, and a part of any write after a drop and create in one change, followed by a drop.
  Refusing every such drop would leave an operator unable to release the slot. Each table now keeps an *abandoned* gap, which only a complete copy ends.
- **That only a source with a position can find kept rows.** Adding a table means dropping and creating the source, and the new one deleted them silently. Only a first copy that has already written a part may delete.

## A daily tag in a gap

| option | verdict |
| --- | --- |
| Tag the snapshot before the gap, or wait for its end | Moves the close of every other table, without bound if the source is down. Not built. |
| Start no large write near midnight | A write has no bounded duration. Not built. |
| Tag the end of the gap too, and read that for the source's tables | Chosen. Parts are written only after the database has committed them, so the end of the gap is a state from before midnight. |

A copy that starts again reads a later state, so the gap records the first part of the write that ends it, and only tags after that part get a companion.
A request is redirected only if all its views read nothing but the source's tables. SQL reads its first view at the tag and the others at that answer's snapshot, so it passes all its views along.

## A plain read in a gap

It got 503 at first. The objection to choosing the snapshot before the gap was that the inline reader, the coordinator, forwarding and the scan cache would each need an upper bound. That was wrong:
all four already serve `snapshot=S`, so `GapFallback` only rewrites the read's options. It does so until the shards have passed the gap, not only the log, since merging the parts takes longer than writing them.

| case | decision |
| --- | --- |
| The gap of a first copy | 503. The snapshot before it is no state of the database, so a gap records whether it follows a position. |
| A session has read another view in the gap | 503. Answering below `min_snapshot` would break a promise, and labelling old rows with a later id would give two answers for one snapshot. |
| A page also reads other tables | The default limit of 10 s applies, since those have newer rows. |
| The write outlasts the retention | 503. Holding the snapshot would need a pin that follows the source through failovers. Not built. |

## Bounded state

A past tag can name any snapshot, so a gap is never forgotten. Beyond 64, the oldest neighbours are merged, unless that would hide a retained, pinned or tagged snapshot.
A merged gap refuses some snapshots that were right, and never shows one that was not.

## Tests

`SourceFaultTest` draws the buffer and commit sizes from its seed, and reads every snapshot; 40 seeds passed. Without the replay above, 2 of its 6 default seeds fail, and 2 without the gap of a part.
`LargeSourceTest` copies and then updates 400,000 rows of 1 KB through nodes with 256 MB of heap, and kills the owner in the middle of each.
`SourceConcurrencyTest` reads two joins at every snapshot of a large transaction, during which the ingest and merge nodes are killed.
