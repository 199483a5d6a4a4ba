# Current rows showed NULL in a dropped column

**Found by** the history checker before release 4, which only documented it, and again by an independent tester.

**Symptom.** Between `DROP COLUMN` and the switch of the current rows, new rows had NULL in that column, although it had a `DEFAULT`.

**Cause.** The old view of the rows still has the column, and events no longer do.

**Fix.** The column is a [defect](view-defects.md) of that view at those snapshots. A query that returns or filters it gets 503, or 404 at a pin or a tag; other queries answer. Iceberg waits for the switch. Creating the rows anew, as for a source's table, would have refused every query and needed a feature level.

**Test.** `ViewDefectReadTest.currentRowsDoNotAnswerWithADroppedColumn`.

**Cost.** A query of all columns is refused during that backfill, and the Iceberg table of current rows omits a tag within it.
