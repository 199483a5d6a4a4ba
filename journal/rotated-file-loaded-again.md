# A rotated log was loaded again from its start

An independent model tester of `load` loaded `orders.csv`, corrected a row, appended another and renamed the file to `orders.csv.1`. The next `load` reverted the correction, with exit code 0, also with `--resume`.
Another showed the same for a converted copy, a file in a reused path and a mirror, each of which grew after `--resume` had recognized it, and for a moved file that a plain rerun had skipped.

## Cause

Every cursor of a file was named by its path or by all of its content, so such a file had none in common with its original.

## Fix

A fifth cursor is named by the values of the file's first rows: the largest power of two that is loaded, up to 256. A new file looks up its longest such prefix.
At first a sample of an export, once loaded, refused every later export with those first rows. So a grown file that is sent takes over its original's cursor.
The cursor only supplies a candidate. The file counts as grown if it starts with *all* loaded rows of that candidate, so exports that merely start alike stay separate, which had been the reason against this design.
It then needs `--resume` or `--reload`, unless sending it reverts nothing. It stays new if the list still has the original, or if its own path has had other rows since.

A grown file beside a changed one had counted as part of a new export. By reading, two logs of which one was rotated out of the list look the same, so after other writes it is now refused.
`loadsAnExportWithAChangedAndAGrownFile` expected the load, and became `needsAnOptionForAGrownFileBesideAChangedOne`.

Tests, in `GrownFileLoadTest`: that one, `recognizesAFileThatHasGrownAndMoved`, `resumeSendsOnlyTheNewRowsOfARotatedLog`, `resumeContinuesAConvertedFileThatGrowsInAReusedPath` and
`resumeSkipsTheRowsOfAMirrorThatWereLoadedFromItsOriginal`. `loadsANewFileThatStartsLikeAListedOrReplacedOne` and `loadsChangedExportsAfterASampleOfTheirFirstRows` cover the exceptions.

## Cost

Up to 5,000 more cursors, and up to nine more status requests for each new file. A cumulative export under a new name needs an option after other writes, or if a changed part follows the grown one.

## Files with the same first rows

A cursor leads to the last file with its rows, so another file could take it. A name from only the first row would collide far more often, and one from each prefix would take a request for each row.
Keeping all candidates would match [superseded exports](superseded-export-skipped.md). So a further cursor is named by the inode, the creation time and the first row, which a rename keeps.

Test: `recognizesARotatedFileWhoseFirstRowsALaterFileShares`. It costs up to 5,000 cursors, and one status request for each new file.

## Still open

| case | reason | expected failure |
| --- | --- | --- |
| A file is rotated by a copy, and a later file starts with all its loaded rows. | By content it equals an export after a sample. | `recognizesARotatedCopyWhoseLoadedRowsAllStartALaterFile` |
| An independent model tester's daily exports in new paths were refused without another writer. | A grown first part equals a rotated log, whose resend would revert the later files of its load. No fix was attempted. | `loadsAnExportWithAGrownPartInANewDirectory` |
