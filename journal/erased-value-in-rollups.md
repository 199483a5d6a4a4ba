# An erased value stayed in a dropped view's segments

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a quiet lake, a segment and every later backup had the value a minute after `complete`.

**Cause.** The spare checkpoint had the dropped view, and only events caused new checkpoints. The erasure waited for neither segments, change logs nor log entries.

**Fix.** During an erasure each interval writes checkpoints and a manifest. It completes once no segment or change log can have a view of the column, and the log starts after the last rewrite. A node restores a shard whose mapped files have a view that was dropped before the erasure.

Waiting alone could last forever: the checkpoint that covers a tag can have a view that was created after the tag. The first fix deleted it and rebuilt the tag. Another tester then saw such tags get 503,
and the deleted segments stay on a node's disk for 261 s. Now the tags first get checkpoints of their own, and a node closes the shard of a deleted checkpoint. The mapped shard follows from reading, and has no test of its own.

**Tests.** `EraseTest.valueLeavesDroppedViewsFailureTextsAndFormerRolesOnAQuietLake` and `tagsStayReadableWhenTheirCheckpointHasALaterViewOfTheColumn`.

**Cost.** An erasure waits for three manifests, and after a dropped view for two checkpoints and one retention period.
