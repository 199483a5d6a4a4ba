# A rerun missed another command's interrupted resend

An independent model tester of `load` killed `load d/*.csv --reload`. `load d` then reported all rows as loaded, while keys had an early file's value.

**Cause.** Files that a command skipped by its own cursor were not compared with other runs.

**Fix.** The rerun needs `--reload` if a skipped file was last sent by a command with pending resends.

**Test.** `LoadRerunTest.refusesARerunAfterAnInterruptedReloadByAnotherCommand`.

**Cost.** One status request for each skipped file that another command loaded.
