# A half-written last row was loaded

An independent model tester of `load` appended through a block buffer. 123 was loaded for 123456, and the rerun reverted a correction.

**Cause.** The end of the file ended a row, and the completed row made the file a new load.

**Fix.** A CSV that changes during the load and ends within a line is refused. A file whose last loaded line was extended counts as grown from the row before it.

**Tests.** `GrowingCsvInputTest` and `GrownFileLoadTest.resumeSendsOnlyTheCompletedLastRowAgain`.

**Cost and limit.** Such a file may not load while its writer is busy. That of an idle writer equals a file without a final line break: `sendsNoIncompleteRowOfAnIdleWriter` is expected to fail.
