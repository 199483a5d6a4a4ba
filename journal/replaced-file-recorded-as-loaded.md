# A log that was rotated during a load counted as loaded

An independent model tester of `load` rotated the second file while the first was being sent. `--resume` then skipped the rotated file, none of whose rows was loaded.

**Cause.** The plan computed the ids of the old content, and they were committed with the new file's rows.

**Fix.** Before its first and last chunk, a changed file must still start with the bytes of those ids. Otherwise the run stops.

**Test.** `InterruptedLoadTest.loadsAFileThatWasRotatedAfterThePlan`.

**Cost and limit.** A growing file is read twice more. A rename of the file that is being sent also stops the run.
