# Debezium: a later layout passed for an earlier one

Suspected in a model's review of the code, and then shown on real PostgreSQL with eight partitions. A backlog had an initial snapshot, a widened key and an incremental snapshot.
A partition stopped at its first record, and the skip put its old rows above the new ones.

**Cause.** A partition's first record is [compared with the versions of earlier layouts](debezium-versions-across-partitions.md). Another cursor's layout counted as earlier by the time of its latest change, although reads had since taken it to a later layout.

**Fix.** A cursor of the same topic is not earlier if its last read follows the record in both position and time. The time alone would not do, because an incremental read has the connector's.

**Test.** `DebeziumKeyTest.startsALaggingPartitionAfterAnotherHasReadASnapshotWithANewKeyType`.
