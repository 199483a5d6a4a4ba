# Debezium: a dropped delete after a missing update

An independent model tester's lead, reproduced in the decoder's tests only. A transaction changes a row's key, updates the row and deletes it. If compaction removed the update, or it was skipped as invalid, the row stayed.

**Cause.** The delete's old row differed from the row that had arrived, so it passed for that of another row at a `DEFERRABLE` key.

**Fix.** Both histories give those records, so after a gap in a compacted topic or a passed record, the partition stops. A skip applies the delete.

**Test.** `DebeziumKeyTest.stopsAtTheDeleteOfAMovedRowWhoseUpdateMayBeMissing`.
