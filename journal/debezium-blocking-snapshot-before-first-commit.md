# Debezium: a blocking snapshot before the first commit stops partitions

Found in a model's check for needless stops, on real PostgreSQL. A connector was restarted after its initial snapshot, and the first transaction that it ever streamed was the signal of a blocking snapshot. The partition stopped as at a repeated initial snapshot. It is not fixed.

Only the previous commit in `source.sequence` tells the two apart, and this connector has none yet. Applying such reads would keep deleted rows after a real repeat, so the stop stays, and [the connector's other tables](debezium-table-emptied-between-snapshots.md) stop after it. A skip loses nothing.
Later restarts, and MySQL, did not stop.

`DebeziumSnapshotTest.appliesABlockingSnapshotThatIsARestartedConnectorsFirstTransaction` is the expected failure.
