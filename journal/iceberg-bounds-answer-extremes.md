# Spark answered `MIN` and `MAX` of `_snapshot_id` with a pack's bounds

**Found by** an independent tester.

**Symptom.** On the Iceberg table of events, both should have been 3, and were 1 and 14.

**Cause.** A file's bounds are the snapshot range of its pack. Iceberg's specification allows loose bounds, but Spark's aggregate pushdown takes them for exact.

**Fix.** The table declares the metrics mode `counts` for that column, under which Spark reads the files for an extreme. The bounds stay, and still prune files. Exact bounds would have needed a read of every existing pack.

**Test.** `MetadataWriterTest.declaresNoExactBoundsOfTheSnapshotId`.
