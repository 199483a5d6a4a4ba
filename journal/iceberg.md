# Iceberg metadata

The goal is that other engines read the lake without a copy. The options were reasoned; only the chosen one was built.

| option | verdict |
| --- | --- |
| The primary-key table, with equality deletes | pyiceberg rejects them, and they order by commit, not by the version column. |
| The same with position deletes | The key index would have to know each row's file and position, through two merges. |
| One Iceberg commit for each pack and merge | A merge replaces files that tagged snapshots list. Iceberg would keep them for as long as the tag, 35 days of data twice. |
| An event table, rewritten whole from the state (chosen) | No history to keep consistent, and a leader needs no memory of what was published. A version costs one manifest and one list for each tag. |

What follows from the choice:

- A pack can straddle a tag, so a reader filters by `_snapshot_id`. Iceberg's snapshot ids are the lake's, which makes the bound available from `refs`.
- Only packed files have `_snapshot_id`, and an idle lake never reached the size of a pack. Packing now also starts at an age of 5 minutes.
- `_deleted` is one of Iceberg's reserved metadata columns. The name mapping, which the files need anyway because they have no field ids, exposes it as `_is_delete`.
- Version numbers are a counter, not snapshot ids: Iceberg's file system tables parse them as 32-bit integers, which 50 commits/s exceed in 500 days.
- An unchecked exception in maintenance stops the node. From this job it would stop each leader in turn, so it is reported as a failed run.
