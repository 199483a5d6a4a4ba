# A return to earlier options counted as a rerun

An independent model tester of `load` ran `--replace` with A, B and A. The table kept B, with exit code 0.

**Cause.** A command trusted its own cursor.

**Fix.** A skipped file that another command has loaded with other rows needs `--resume` or `--reload`.

**Test.** `LoadRerunTest.needsAnOptionToRestoreAnEarlierReplacement`.

**Cost.** More status requests for each skipped file, and one more read if another command loaded it.

That tester also showed it for a grown file with `--set`, and for a restored file. Both checks now use the cursor of the path, and `--resume` stores its decision in one more cursor.
The tests are `needsAnOptionToRestoreAnEarlierConstantOfAGrownFile` and the one after it.
