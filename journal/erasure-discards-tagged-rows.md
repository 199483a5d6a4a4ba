# An erasure discarded the current rows of earlier tags

**Found by** an independent tester, who compared the manual with the promise that a tag keeps its views.

**Symptom.** After any erasure in a table, its current rows got 404 at every earlier pin and tag, for good.

**Cause.** [By design](current-rows.md#erasure): the rows read every column, so an erasure removes them from all checkpoints, and nothing built them again.

**Options.** Only the last was built; the others were judged by reading.

| option | drawback |
| --- | --- |
| Mask the rows in each segment | An erased column is part of the key and of the day's digest, so each segment must be sorted again. A lost checkpoint still needs another way |
| Replay the tags after each erasure | It merges every commit of every table again. And a change log segment that is written late, or by a merge that skipped the view, looks valid if its snapshot has one chunk |
| Build each tag in bulk after each erasure, into its checkpoint | A pass over the events and 130 bytes a row for each daily tag, whether or not anyone reads it. A paused writer could put a value back |
| **Compute a tag's rows at its first read, into local segments** | The first read waits for a pass over the table's events, on each replica and after each restart |

**Fix.** The rows at a snapshot are a function of the rewritten events. `RecomputedRows` runs the bulk build of past tags on the serving node, for that table alone, and sums its shards through the local disk.
The result is valid for one count of erasures, and is never uploaded, so no format, cleanup or feature level changes, and tags that release 4 has emptied have their rows again.
An archived shard is now mapped without the discarded views. Otherwise a read that was routed just before its node saw the erasure would have taken them for empty.

**Cost.** Three nodes of 768 MiB and two processors, 8 shards with two replicas, 595,000 rows; one run at a load average of about 40. The first read of a tag took 3.7 s, and 8.2 s including a node's restart.
That erasure also took the sort column and the time of 5,000 rows, which moved them to another shard. Every row equalled a model's, and `verify --tag` agreed.

**Iceberg.** The publisher reads such a tag like any caller, and asks for one computation at a time. A new publisher takes the tag's days from the last version, or each restart would compute all tags again, and they would vanish meanwhile.
The files have the id of the table's first view since the erasure. So that erasure does not wait for their deletion, and the next one does.
Each erasure in the table therefore costs a pass over its events for each tag, on low-priority threads. One pass that yields the differences between all tags would be the next step; no lake with many tags was measured.

**What remains.** A tag whose snapshot lies between an erasure's start and the end of the new backfill has no current rows, as during any backfill (`TaggedViewTest.viewIsBuiltAtAnEarlierTag`).

**Tests.** `EraseAfterChangesTest.tagKeepsItsCurrentRowsWithoutTheErasedValue` and `CurrentRowsTest.erasureRemovesAValueFromAllCurrentRowsAndKeepsTheTagsViews`.
