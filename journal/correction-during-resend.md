# A resend reverted a correction that committed while it ran

An independent model tester of `load` loaded 150 files, appended a row to each, ran the same command, and corrected a row of the last file meanwhile. The correction was reverted, with exit code 0.

## Cause

A load sends loaded files again without an option while it is the table's only writer. That was checked only when it planned.

## Fix

Each request up to the last such row has `Load-Only-Writer`, and the log refuses it after any other write to the table. A check by the loader before each request would leave the race.
New rows behind those have no condition.

Two more bits of the position say that such rows remain, and that some are in the last sent file. That file's cursor has only the rows of the new run, so a rerun would otherwise take the rest for new and revert the correction after all.

Tests: `InterruptedLoadTest.noticesACorrectionDuringAResend`, `stopsAResendWithinAFileAtACorrection` and `CursorsTest.refusesAConditionalCommitAfterAnotherWrite`. `sendsNewRowsBehindAResendDespiteACorrection` covers the condition's end.

## Cost

One request header, and an optional field of a cursor update at feature level 3. The lake does not know which keys the other write had, so an unrelated write stops the load too.
Its first files may by then have replaced rows of its later ones, and only `--reload` finishes it.
