# An interrupted backup damaged the previous one

**Found by** an independent tester.

**Symptom.** A backup was killed after an erasure. The previous backup was restored, and after an unrelated `CREATE TABLE` its tag answered with 50 of 200 current rows.

**Cause.** An erasure rewrites a tag's checkpoint under its key, without the current rows, and records the schema version that discards them. `backup` replaced that key in the target before it had written its own record. The restored lake then gave that version number to another change, so the checkpoint looked valid.

**Fix.** `backup` replaces an object that the previous record lists only after it has written the new record; the earlier content is valid for the later state too.
`restore` deletes each checkpoint that needs a schema version after the backup's, and the nodes build it again. That also covers a backup beside a running erasure, and those that release 4 has damaged.
A node could not make this check, because a restored lake later rewrites such checkpoints itself.

**Cost.** `restore` reads every checkpoint's manifest once more.

**Test.** `RestoreTest.tagKeepsItsRowsIfALaterErasureHasRewrittenItsCheckpoint`.

The tester's script kills the command once the checkpoints are replaced, which is now after the new record. A copy that kills it at the first new segment restores all 200 rows.
