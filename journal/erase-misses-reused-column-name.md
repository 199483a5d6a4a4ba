# `erase --where` missed a dropped column whose name was in use again

**Found by** an independent tester.

**Symptom.** After `email` was dropped and added again, `erase --where email=... --columns email` erased 0 rows and exited with 0. The address stayed in the events.

**Cause.** `--columns` selected every column that had the name, and `--where` only the present one, or else the last dropped one.
The command also sent the table's name with keys that it had selected earlier, so a table that was created again meanwhile would have lost the values of equal keys.

**Fix.** A condition matches any column of its name whose type can hold the value. The command sends the schema version of its selection as `base_version`, and the node refuses the erasure if the names have other ids since. A node of release 4 refuses that field, so it is sent from feature level 5.

**Test.** `EraseAfterChangesTest.conditionMatchesEveryColumnThatHadItsName`.
