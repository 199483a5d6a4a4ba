# A return to earlier options counted as a rerun

An independent model tester of `load` ran `--replace` with A, B and A. The table kept B, with exit code 0.

**Cause.** A command trusted its own cursor.

**Fix.** A skipped file that another command has loaded with other rows needs `--resume` or `--reload`.

**Test.** `LoadRerunTest.needsAnOptionToRestoreAnEarlierReplacement`.

**Cost.** More status requests for each skipped file, and one more read if another command loaded it.
