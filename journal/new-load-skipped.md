# A new load was skipped as a rerun

An independent model tester of `load` loaded a quantity of 10, then 99, then 10, with a constant version. The table kept 99, and `load` exited with 0.

## Cause

A load's id was the hash of its first converted chunk, so any file that equalled an earlier one, under any name, found that load's finished cursor.

## Fix

A cursor now belongs to a command: its table, absolute paths and options. Its position has the row count, a hash of the rows, and a hash of the files' names,
sizes and modification times. A second cursor, named by the first rows, leads from a copied file to the command that loaded it. `LoadPlanner` compares them.
Equal rows in another or a rewritten file may be a rerun or a new load, so they need `--resume` or `--reload`, unless the earlier load is still the table's only writer.

Test: `LoadRerunTest.loadsAFileThatReturnsToAnEarlierContent` and `needsAnOptionForTheSameRowsInAnotherFile`.

## Cost

Two more commits without rows for each load, one option, and `GET /v1/loads/ID/status`.
