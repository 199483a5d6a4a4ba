# A resync replaced a renamed column with NULL

**Found by** an independent tester.

**Symptom.** The database renamed a column that the lake had got by `ADD COLUMN`. The source stopped, `source resync` exited with 0, and the column's sum was NULL instead of 70.

**Cause.** An added column may be missing from the database, so that the lake can add it first. Nothing ended that permission once the column had been mapped.

**Fix.** A copy stops, before it writes, if it would replace a value of a column that the database lacks (`AbsentColumns`). A stored list of mapped columns would have been empty in the lakes of release 4, and after `DROP SOURCE`.

**Open.** A second tester renamed the column before its first value. The resync then succeeds, and the column stays NULL. That needs the stored list as well; `MySqlTriggerTest.resyncRefusesARenamedColumnThatHadNoValue` is expected to fail.

**Test.** `MySqlTriggerTest.resyncKeepsTheValuesOfAnAddedColumnThatTheDatabaseRenamed`.
