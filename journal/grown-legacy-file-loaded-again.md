# A file of release 2 was sent again once it grew

An independent model tester of `load` loaded a file with release 2, upgraded and reran the command, which skipped it. After a row was appended, the same command sent all rows and reverted a correction.

**Cause.** A run that only skipped such rows recorded nothing, and release 2's cursor matches only whole chunks.

**Fix.** That run stores the position of each skipped file under its path. The grown file then needs `--resume` once.

**Test.** `Release2LoadTest.recordsASkippedFileOfRelease2ThatGrowsLater`.

**Cost and limit.** Such a file is read once more, and takes two commits. One that grows before any rerun, or is also renamed, has no record but release 2's.
Finding that would take a hash, and within the first chunk a request, for each row; that was not built. `recognizesAFileOfRelease2ThatGrowsBeforeAnyRerun` is expected to fail.
