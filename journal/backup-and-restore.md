# Backup, restore and lost snapshot ids

## Problem

A backup needed every node stopped, and a restored copy reused the ids of the history that it had lost. A session token is a bare integer, so
token 9,000 of the old history was satisfied by an unrelated snapshot 9,000 of the new one.

## Telling the histories apart

Only the last option was built; the others were judged by reading.

| option | verdict |
| --- | --- |
| A lake id beside the token | Existing clients send only the integer. |
| Translate ids at the API | Two numberings for good: about 30 places, the messages, and `_snapshot_id` in Iceberg. |
| Append empty snapshots | A day-old backup needs tens of millions to be safe, each replay pays for them, and a source that still runs overtakes them. |
| A gap known to every `+ 1` | About 80 places, and the undo log keeps 32 bits of an id. |
| **A gap that only replays cross** | The restored state starts after it, so the log never sees it. The merge treats it as one empty snapshot, and a shard crosses it through a checkpoint, as it applies a commit that does not fit the heap. |

The first new id comes from the clock, so two restores of one backup do not overlap either.

## Copying

`backup` has no URL and so no pin. It copies the files that maintenance replaces soonest first, and starts another pass from a newer state if one has gone.
Derived objects are copied too, because rebuilding 540 days at a million events a second would take 9 days. They are listed before the state is read, so none is newer than it.
