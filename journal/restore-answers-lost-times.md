# A restored lake gave the backup's figures for times that were lost

**Found by** an independent tester.

**Symptom.** After a restore, `as_of` answered for a time after the backup, with 1,000 cents where the original had 3,000. The lake also created that day's daily tag with those figures, and a tag never moves.

**Cause.** The first restored snapshot has the backup's commit time, so the lost period looked like a downtime.

**Fix.** A time between that snapshot and the next one gets 410, and no midnight between them gets a daily tag. This needs no stored time, so it covers the restores of earlier releases, except for the tags that they have created.

**Test.** `RestoreTest.lostTimesHaveNoSnapshotAndNoDailyTag`.
