# `--resume` sent a touched file again

An independent model tester of the loader loaded a directory, corrected a row, touched that row's file and loaded it with `--resume` beside a new file. The correction was reverted, with exit code 0.

## Cause

Beside files with other rows, a file that was rewritten with equal bytes counted as part of a new export, whatever the mode.

## Fix

With `--resume` such a file is skipped, unless the command has been the only writer since it loaded the file. The command is refused if the file follows a new one,
or if another run may have loaded other rows from its path. A command's only file is still sent if it differs from that command's last run, so 10, 99 and 10 leave 10.

Test: `LoadRerunTest.resumeSendsNoRewrittenFileBesideANewOne`. `resumeLoadsAFileThatReturnsToAnEarlierContent` covers the exception, and passed before too.
