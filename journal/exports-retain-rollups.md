# Exports that overlapped across commits ended the node

**Found by** an independent model tester of the rollups.

**How it showed.** Two to five slow CSV downloads, started some commits apart, ended a node of 512 MiB or 2 GiB with `OutOfMemoryError`.

**Cause.** A streamed export kept a reader of every shard until its last row was sent. After an eviction, each export retained its own generation of the tables, outside every memory pool.

**Fix.** The stream opens a reader for one part at a time, and refers to its shards weakly. It is copied to the export's spill file before the response begins, so the client's speed
retains nothing. If it loses a shard or its snapshot meanwhile, the export continues by partitions at the same snapshot. SQL scans take the same path.

**Test.** `QueryResultTest.streamedExportRetainsNoReplacedShard`. In `streamedExportKeepsItsSnapshotOrFails`, the stream's internal error is now the one that starts the partitions.

**Cost.** A large export in the order of the shard column needs space in `--data-dir`, as other large exports did, and its first byte waits for the scan. Not timed.
