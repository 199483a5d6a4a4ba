# A return to an earlier `--set` counted as a rerun

An independent model tester of `load` loaded one file with `--set` of 10, 99 and 10. The table kept 99, with exit code 0.

**Cause.** Every cursor's name includes the constants, so the second load left no trace for the third.

**Fix.** A further cursor of each path names the last constants, and the third load needs `--resume` or `--reload`. Constants of the key and version belong to its name, because their rows do not replace each other by order.

**Test.** `LoadRerunTest.needsAnOptionToRestoreAnEarlierConstant`. `skipsARerunAfterALoadWithAnotherKeyConstant` passed before too.

**Cost and limit.** Up to 5,000 more cursors, and one status request for each skipped file.
