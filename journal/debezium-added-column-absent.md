# Debezium: a record without an added column overwrote its value

Found by an independent tester. After `ADD COLUMN refund` and a record with 500, a record without the field stored NULL. A column of `CREATE TABLE` stops the partition instead.

**Cause.** Older records lack an added column, so it was exempt from the check, permanently.

**Fix.** The cursor lists the added columns that a record of its partition has had, in `seen_column_indexes`, and those are checked like any other. An earlier release ignores the field, and its cursors start the list with their next record.

**Test.** `DebeziumVersionsTest.addedColumnMayBeAbsentOnlyUntilARecordHasHadIt`.

**Cost.** A few bytes in the cursor. A skip to an earlier offset empties the list.
