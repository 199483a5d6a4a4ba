# Files that release 2 had loaded one by one were sent again

An independent model tester of `load` loaded three files with release 2, corrected their rows, upgraded, and named their directory. Two corrections were reverted, with exit code 0.

## Cause

Only the command's first rows were compared with the cursors of earlier releases.

## Fix

`LegacyFiles` repeats that comparison from each later file that is older than the upgrade. `--resume` skips such loads at the start of the list, and anything else is refused.
Skipping by default could lose rows, because release 2 itself skipped a file that equalled an earlier one.

Test: `Release2LoadTest.recognizesALoadOfRelease2BehindAnotherFile`.

## Cost and limit

Each such file's first chunk is read once for each earlier set of columns. A file in the middle of an earlier release's load entered only a hash of all rows before it, so without those it is a new file, as it was for that release.
