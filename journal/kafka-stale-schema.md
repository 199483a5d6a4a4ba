# Kafka: a stale schema dropped a column

Found by an independent model tester. A node that was paused for 2 s stored NULL for an added column in 8 of 12 rows with `--kafka-skip-unknown`, or sent valid records to the dead-letter topic.

It parsed with its local schema, and the log refuses an old schema version only for views. Now a poll is first parsed strictly. If that fails, the node reads the log to its end,
after the fetch, and only then ignores a field, copies a record to the dead-letter topic or skips it. `PartitionReaderTest.skipsOnlyTheFieldsThatTheCurrentSchemaLacks` shows it.

A topic whose records always have unknown fields costs one read of the store for each poll. The effect on throughput was not measured.

The same tester's successor found that a view created while a row was deferred could overflow for it, which ended the node at every start. A row that still waits in such a cursor is checked
when it is written; an invalid one stops the partition, and a skip drops it (`DebeziumVersionsTest`).
