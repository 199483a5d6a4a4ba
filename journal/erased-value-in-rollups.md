# An erased value stayed in a dropped view's segments

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a quiet lake, a segment and every later backup had the value a minute after `complete`.

**Cause.** The spare checkpoint had the dropped view, and only events caused new checkpoints. The erasure waited for neither segments, change logs nor log entries.

**Fix.** During an erasure each interval writes checkpoints and a manifest. It completes once no segment or change log can have a view of the column, and the log starts after the last rewrite. A node restores a shard whose mapped files have a view that was dropped before the erasure.

Waiting alone could last forever: the checkpoint that covers a tag can have a view that was created after the tag. Such a checkpoint is now deleted, and the tag is rebuilt. That case and the mapped shard follow from reading, and have no test of their own.

**Test.** `EraseTest.valueLeavesDroppedViewsFailureTextsAndFormerRolesOnAQuietLake`.

**Cost.** An erasure waits for three manifests, and after a dropped view for two checkpoints and one retention period.
