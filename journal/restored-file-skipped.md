# A file that returned to its directory was skipped or refused

An independent model tester of the loader loaded a directory whose second file corrected a row of the first. It moved that file out, loaded the directory, moved the file back and loaded again.
`load` exited with 0 and sent nothing, so the correction stayed reverted. If the file was written again instead, `load` was refused for "later writes" that did not exist,
and `--resume` skipped the file. That refusal was a regression of [the fix for moved files](moved-file-loaded-again.md).

## Cause

A rerun trusted a file's cursor even if a later run of the same command had replaced the file's rows. It could not send the file either:
each run's start position reset the lake's record of the only writer, so nothing said whether another writer had corrected the file between two runs.

## Fix

A command that is still the table's only writer commits no start position, unless it has `--reload`, and keeps the upper 20 bits of its run id.
A file whose cursor has those bits has had no other writer since, and is sent, also by the rerun of an interrupted run. Any other superseded file needs an option (`LoadedFiles.isSuperseded`).
Sending whenever the last run is the only writer would not do: it reverts a correction from before that run.

Test: in `LoadRerunTest`, the three tests with `FileThatIsRemoved` in their names, and `continuesAnInterruptedResendWhoseInvalidFileIsRestored`.

## Cost

Two runs of a command have the same 20 bits by chance once in a million.
