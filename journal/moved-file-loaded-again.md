# A moved file of a directory was loaded again

An independent model tester of the clients loaded a directory of two files, corrected a row of the second, moved that file and loaded it. The correction was reverted, with exit code 0.

## Cause

Only the first rows of a command were recognized by content. A file's cursor is named by its path and modification time, so a copy or a rewrite had none either.

## Fix

Each chunk's commit also sets a cursor that the file's bytes and partition values name, and that leads to the file's own cursor (`FileLink`).
Such a file needs `--resume` or `--reload` unless sending it reverts nothing. Beside files with other rows it still belongs to a new load if it was rewritten in its path,
as by a repeated export, or was written elsewhere while the earlier load is the table's only writer.

Test: `MovedFileLoadTest.needsAnOptionForAMovedCopiedOrRewrittenFileOfADirectory` and `refusesALoadedFileThatMovesIntoALoadedDirectory`.

## Cost

Each new file is read once more, and takes one more status request and cursor, so the lake keeps the last 5,000 files instead of 10,000. `Load-File-Id` takes two values.
[A converted file](converted-file-loaded-again.md) needed another cursor. A file still counts as new if it follows its original in the same list.
