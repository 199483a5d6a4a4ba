# The advice after a failed `--reload` skipped all rows

An independent model tester of `load` followed "the same command without --reload continues" after an error before the first commit.

**Cause.** The message did not depend on whether the reload had begun.

**Fix.** Until a row is committed, it advises the same command. This has no cost.

**Test.** `LoadRerunTest.advisesTheSameReloadAfterAnErrorBeforeItsFirstCommit`.
