# `--resume` sent a touched file again

An independent model tester of the loader loaded a directory, corrected a row, touched that row's file and loaded it with `--resume` beside a new file. The correction was reverted, with exit code 0.

## Cause

Beside files with other rows, a file that was rewritten with equal bytes counted as part of a new export, whatever the mode.

## Fix

With `--resume` the command is refused, unless that file's load is the table's only writer.
A command's only file is still sent if it differs from that command's last run, so 10, 99 and 10 leave 10.

Test: `LoadRerunTest.resumeSendsNoRewrittenFileBesideANewOne`. `resumeLoadsAFileThatReturnsToAnEarlierContent` covers the exception, and passed before too.

## A failed attempt

The first fix skipped the file. Another model tester then lost its rows: a command with a third list of paths had loaded other rows from that path, which no cursor of this command shows.
The two tests that end in `List` show this.
