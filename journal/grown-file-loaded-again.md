# Files that had grown were loaded again from their start

An independent model tester of `load` loaded a directory, corrected rows, appended a row to each file and ran the same command. The corrections were reverted, with exit code 0, also with `--resume`.
So they were for one grown file under another list or after `ADD COLUMN`, for a row added before a blank line, and for a member inserted into a zip archive.

## Cause

A file was known by its size and time or by all its bytes, and a grown one only through its command's hash of all rows. Any mismatch of that hash meant a new load. Blank lines counted as rows.

## Fix

- A fourth cursor of each file is named by its path (`PathLink`). A file that still starts with those bytes or rows has loaded rows.
- A grown or rewritten file belongs to a new export only if another file of the list has lost its loaded rows. A new file beside it no longer suffices.
- Blank rows are not counted.

Skipping loaded rows in the middle of a list was rejected: a position covers a prefix of the list, so an interrupted run could not say what it had skipped. The command is refused instead, and `--resume` of each file alone sends its new rows.

Tests: `GrownFileLoadTest.sendsNoLoadedRowOfFilesThatHaveAllGrown` and the three after it. `loadsAnExportWithAChangedAndAGrownFile` passed before too.

## Cost

Up to 5,000 more cursors, and one more status request for each new file. A changed file is read up to twice more.

## A repeated file of a moved directory

The same tester moved a directory whose load had stopped, and `--resume` skipped an unloaded file because it equalled an earlier one: 10, 99 and 10 left 99. The check for a repeat compared paths, which had changed.
It now compares values. Such a file is sent if the continued position already covers its original and the table has no other writer, and is otherwise never skipped. Test: `resumeLoadsARepeatedFileOfAMovedDirectory`.

## What the first fix broke or missed

Another independent model tester found these. The tests are `resumeContinuesAReloadOfRelease2Files` and the six after it.

| case | fix |
| --- | --- |
| `--resume` skipped the start of a grown part beside a changed one, which lost a row. | It is sent or refused, like a rewritten part. |
| The rerun of an interrupted resend sent grown files after other writes. | It is refused. |
| `--resume` after an interrupted `--reload` skipped [files of release 2](legacy-file-loaded-again.md). | They count as pending resends. |
| A repeated file of a moved directory was sent although it was loaded. | The condition of no other writer, above. |
| A `--resume` that sent nothing left no cursor, so the moved file was new once it grew. | It records the path of each skipped file, with one commit for each moved one. |
| A grown file was missed after a change of its header, notation or options, or if it was compressed. | Its start is also compared by values, and bytes are hashed after decompression. |
| `10` that became `100` at the end of a file counted as growth. | The loaded bytes must end a line. |

A third model tester broke four of these. Recording the *command's* position for a `--resume` without rows made later runs take it for a load. Another command's interrupted `--reload` exempted files that it never named.
The check of the line's end missed UTF-16, and the condition of no other writer refused a repeated file of the same command. The tests are `skipsARewrittenFileAfterANoOpResume` and the three after it.

## Fixed later

[A file that has both grown and moved](rotated-file-loaded-again.md), and [a correction during a resend](correction-during-resend.md).
