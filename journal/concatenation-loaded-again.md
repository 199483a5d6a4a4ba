# A concatenation of loaded files was partly sent again

An independent model tester of `load` concatenated two loaded files, and `--resume` reverted a correction of the second.

**Cause.** Cursors were looked up only from a file's first row.

**Fix.** They are also looked up behind each loaded range. Such rows are refused unless sending them reverts nothing, since they may be new rows with earlier values.

**Test.** `GrownFileLoadTest.resumeRefusesAConcatenationOfLoadedFiles` and the two after it.

**Cost and limit.** A grown file is read once more. A loaded file behind new rows would take a request for each row: `recognizesALoadedFileBehindNewRows` is expected to fail.
