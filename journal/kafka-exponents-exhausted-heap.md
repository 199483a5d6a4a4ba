# Kafka: one mapped record exhausted the heap

Found by an independent tester. A record of 0.9 MB with 60,000 fields of `1e9999` ended both nodes with `OutOfMemoryError`.

**Cause.** A mapped topic printed every number again without its exponent, here as 600 MB.

**Fix.** A JSON number [keeps its text](value-rules-in-the-parser.md). An Avro decimal, which has no text, fits no column if its scale exceeds 300.

**Tests.** `RowDecoderTest.mapsNestedJsonAndLeavesUnmappedFieldsUnknown` and `refusesAValueOnlyIfAColumnNeedsIt`.

**Cost.** None.
