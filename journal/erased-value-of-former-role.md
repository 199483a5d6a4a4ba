# An erased value stayed on a node that had lost a role

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node that restarted with `--roles serve` kept its key index, with the value, for good.

**Cause.** Only the merge role deleted index files, and only the serve role segments.

**Fix.** A node deletes the files of the roles that it lacks when it starts, and the indexes of interrupted replays.

**Test.** `EraseTest.valueLeavesDroppedViewsFailureTextsAndFormerRolesOnAQuietLake`.

**Cost.** A node that gets the role back downloads them again.
