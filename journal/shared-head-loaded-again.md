# A rotated copy was sent again if another file had its first rows

A log that grew and was copied reverted a correction. An expected failure from [the fix for rotated logs](rotated-file-loaded-again.md) showed it.

**Cause.** A head cursor led only to the last file with those rows.

**Fix.** A file that takes a head cursor stores its predecessor (`HeadHistory`), and up to 32 are compared in one pass.

**Test.** `GrownFileLoadTest.recognizesARotatedCopyWhoseFirstRowsALaterFileShares`.

**Cost.** One cursor and commit for each such file. An export that starts with all rows of a predecessor may need `--reload`.
