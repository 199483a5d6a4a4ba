# A file of release 2 was sent again once it grew

An independent model tester of `load` loaded a file with release 2, upgraded and reran the command, which skipped it. After a row was appended, the same command sent all rows and reverted a correction.

**Cause.** A run that only skipped such rows recorded nothing, and release 2's cursor matches only whole chunks.

**Fix.** That run stores the position of each skipped file under its path. The grown file then needs `--resume` once.

**Test.** `Release2LoadTest.recordsASkippedFileOfRelease2ThatGrowsLater`.

**Cost.** Such a file is read once more, and takes two commits. One that grows before any rerun, or is also renamed, has no record but release 2's.

## A file that grows before any rerun

`LegacyLoads` now hashes the last loaded chunk up to each line end. Within the first chunk that hash is the cursor's id, and a request for each row had been the reason against it,
so `GET /v1/legacy-loads` lists those ids once. A match needs `--resume` or `--reload`; one that further files of that load follow is refused without `--reload`.

**Test.** `recognizesAFileOfRelease2ThatGrowsBeforeAnyRerun`. Files of 3, 40,000 and 50,000 rows that release 2 itself had loaded were checked by a script.

**Failed attempt.** Looking up each path's cursor first changed the order of requests, on which two tests of `InterruptedLoadTest` rely. It now follows a match, which also saves requests.

**Cost.** In a lake with such loads, each new file's first chunk is read again for each earlier set of columns. An export in a new path that starts with all rows of such a load needs an option.
