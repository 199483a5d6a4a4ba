# A resync replaced a renamed column with NULL

**Found by** an independent tester.

**Symptom.** The database renamed a column that the lake had got by `ADD COLUMN`. The source stopped, `source resync` exited with 0, and the column's sum was NULL instead of 70.

**Cause.** An added column may be missing from the database, so that the lake can add it first. Nothing ended that permission once the column had been mapped.

**Fix.** A copy stops, before it writes, if it would replace a value of a column that the database lacks (`AbsentColumns`). A stored list of mapped columns would have been empty in the lakes of release 4, and after `DROP SOURCE`.

A second tester renamed the column before its first value, and the resync left it NULL. So from feature level 5, a copy also records in the log which added columns the database has, and a later copy stops if one is missing. Both connectors copy again when the database gains a mapped column, so the list is complete.

**Open.** A source of release 4 has no list until its first copy at feature level 5.

**Tests.** `MySqlTriggerTest.resyncKeepsTheValuesOfAnAddedColumnThatTheDatabaseRenamed` and `resyncRefusesARenamedColumnThatHadNoValue`.
