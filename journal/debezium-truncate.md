# Debezium: rows returned after a truncate

Found by an independent model tester, by reading.

**How it showed.** A row that waited for its order was not among those that the operator deleted, and was written after the skip. A restarted connector's repeat of the truncate
stopped the partition again, which asks for the deletion of the newer rows.

**Cause.** A skip passed a truncate like any invalid record.

**Fix.** It discards the partition's waiting rows, and the cursor keeps the last eight truncates. A repeat passes in any partition of the topic, since a truncate has no key.

**Tests.** `DebeziumFaultTest.dropsTheWaitingRowsOfATruncatedTable` and `passesTheRepeatOfASkippedTruncate`.
