# A half-written last row was loaded

An independent model tester of `load` appended through a block buffer. 123 was loaded for 123456, and the rerun reverted a correction.

**Cause.** The end of the file ended a row, and the completed row made the file a new load.

**Fix.** A CSV that changes during the load and ends within a line is refused. A file whose last loaded line was extended counts as grown, so it is refused after other writes, also with `--resume`.

**Failed attempt.** `--resume` first continued at the completed row. An independent tester of the change cut the key `k12` to `k1`, whose row then stayed overwritten. The first refusal still names `--resume`, and only the second explains the cause.

**Tests.** `GrowingCsvInputTest` and `GrownFileLoadTest.refusesToResumeBehindAnIncompleteRow`.

**Cost and limit.** Such a file may not load while its writer is busy. That of an idle writer equals a file without a final line break: `sendsNoIncompleteRowOfAnIdleWriter` is expected to fail.
The same tester showed that the extended line is not recognized in a renamed file, or under `--replace` with 40,000 rows. No fix was tried for those, and they have no test.
