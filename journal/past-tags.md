# Tags of expired snapshots and dropped views

A tag lost a view with its `DROP`, and only the retention window could be tagged. Both need the rollups of a snapshot that no checkpoint has.

| option | verdict |
| --- | --- |
| The existing repair: restore the served shard from before the snapshot, and rewind a live bucket if the changes have expired | Rejected by reading. It replays to the present, under the newest schema, and a lone node shows no commit meanwhile. |
| Keep a dropped view in the served shards until its tags have checkpoints | Not built. It helps neither after a restart nor after a loss of files. |
| One node recomputes everything in a private directory | Not built. It needs the whole key index on one disk, and starts again after a crash. |
| A replay of its own that stops at the snapshot, fed by scratch indexes through the change log | Chosen. Its progress is ordinary checkpoints, and the same path repairs lost pins and tags. |

A checkpoint covers a tag only if its schema version has dropped none of the tag's views. It is mapped under that version, because under an earlier one
a missing view would read as empty. A dropped view keeps its last grant: that of the tag's time would undo a later `REVOKE`, and that of its name could open it
to sellers along with its successor.

## Measurement

One node of 2 GiB, 10M events (8M keys) before the tagged snapshot, no earlier checkpoint, and a writer of 1,000-row commits. One run on a busy machine
(12 shared cores, load average 30 to 75), where the rebuild's threads have low priority.

| seconds | 14 | 27 | 42 | 57 | 70 | 79 |
| --- | --- | --- | --- | --- | --- | --- |
| `rebuild_percent` | 21 | 49 | 75 | 84 | 91 | 100 |

The totals equalled those read at the snapshot before its expiry. All 694 commits meanwhile were visible within 0.52 s.

## Details and measurements

The state on 2027-01-08, in more detail than the manual gives.

### Rebuilds

A pin or tag may have no checkpoint with all its views: the snapshot was tagged after it expired, a view was dropped before the next checkpoint, or files were lost.
Serving nodes then replay the changes from the nearest earlier checkpoint, on low-priority threads. They write a checkpoint every 10 s or at a thirtieth of the heap, and
any node continues from it after a crash.

Where those changes have expired, one merge node for each bucket merges the events again, usually from the first, in `<data-dir>/scratch-index/`. That takes the disk space of a
second key index until a minute after the rebuild. Meanwhile the lake keeps all later checkpoints and change logs.

Since then, a past tag of a schema without joins is [built in bulk](online-rebuild.md).
