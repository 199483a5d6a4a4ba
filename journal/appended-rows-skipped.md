# `--resume` skipped rows that were appended while it ran

An independent model tester of `load` appended rows to a loaded file after the command had listed it. No run ever sent them.

**Cause.** The file was identified by the size and time of the listing, and skipped to its present end. By reading, the comparison of the whole command had the same mistake: it took the shifted rows for other values of unchanged files.

**Fix.** Both stop if the rows differ and the file has changed since the listing.

**Test.** `InterruptedLoadTest.resumeSkipsNoRowThatIsAppendedAfterTheListing` and `resumeStopsIfAnEarlierFileGrowsAfterTheListing`.

**Cost and limit.** Such a run must be repeated. Reading only the listed size was rejected, because it can end within a row.
