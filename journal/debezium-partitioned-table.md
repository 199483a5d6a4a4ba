# Debezium: a partitioned PostgreSQL table got no changes

Found by an independent model tester, with the example connector. The table's snapshot arrived, and then nothing.

**Cause.** PostgreSQL published each change under its partition's name, which `table.include.list` omits.

**Fix.** The example sets `publish.via.partition.root=true`, and the changelog has the step for an existing publication.

**Test.** `DebeziumDifferentialTest.lakeEqualsAPartitionedPostgresTable`.

**What no record shows.** PostgreSQL publishes nothing when a single partition is attached, detached, dropped or truncated, so that source and an unchanged one give the same records.
