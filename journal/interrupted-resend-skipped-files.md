# The rerun of an interrupted second load skipped its remaining files

An independent model tester of the clients loaded 300 files, of which the last corrected a row of the first. It edited the first, loaded the directory again (or passed `--reload`),
killed that run and repeated the command. `load` exited with 0 and sent nothing, so the correction stayed reverted.

## Cause

A rerun skipped each file that had [a cursor](file-loaded-by-another-list.md), even one from before the interrupted run replaced its rows. Nothing recorded that the run had yet to send it.
A file that one command names twice was skipped in the same way.

## Fix

Each position of a run has a digest of the cursors of the files that it has yet to send again, and says whether it began with `--reload` (`PendingResends`).
A rerun that finds the same cursors sends those files. It is refused if they differ, or if a run without `--reload` is no longer the table's only writer: sending and skipping could then each revert a correction.
Comparing run ids alone would not do, since they have no order: a file that another command loaded before the run must be sent, and one that it loaded afterwards must not.

Test: in `InterruptedLoadTest`, the four tests with `Interrupted` in their names, `refusesToContinueAReloadWhoseRemainingFileWasLoadedSince` and `continuesALoadThatNamesAFileTwice`.

## Cost

A sixth field in such a position. `--reload` also requests the status of each file.
