# `--resume` skipped an export that returned to earlier values

An independent model tester of `load` loaded three cumulative exports in which a value was 10, 20 and 10. The table kept the second value.

**Cause.** Since [rotated logs are recognized](rotated-file-loaded-again.md), the third counted as the grown first one.

**Fix.** A file in a new path is no rotated log if its original is unchanged in the same directory. Its rows are never skipped: it is sent if that reverts nothing, and otherwise refused, because it may also be a grown copy.

**Test.** `GrownFileLoadTest.resumeSkipsNoRowOfAnExportThatStartsWithASupersededOne`.

**Cost and limit.** Such an export needs `--reload`. The lake has only a hash of the original's path, so in another directory `--resume` still skips those rows, as it does an equal file.
So it does if the original has grown since; dropping that cursor would resend a mirror of the earlier state. `resumeSendsAnExportThatStartsWithAnEarlierStateOfAFile` is expected to fail.

## Other directories and earlier states

That limit is closed. Skipping now needs evidence of a rotation: the same inode, the path's own loaded rows, or a truncated original in the same directory. This also holds above one chunk, where the export had continued its predecessor's position; that also fixes the refusal of a third cumulative export.

**Tests.** The four `resumeRefusesAnExport...` tests and `loadsCumulativeExportsOfSeveralChunks`.

**Cost.** A log that grows and is copied to another directory needs its new rows in a file of their own. A large cumulative export is sent whole.
