# A backfill filled the merge disks, and stopped all views

**Found by** an independent tester.

**Symptom.** A join needed 125 MiB of state on disks with 70 MiB free. Events and all other views got 503, and neither `DROP` nor a restart helped.

**Cause.** Only serving nodes had a reserve. Every replica must merge a committed step under the schema of its snapshot, so it needed the dropped view's space at each attempt.

**Fix.** `BackfillReserve`: a merge node reports in its heartbeat what its disk lacks of 64 MiB, a sixteenth of its heap and its growth of the last 2 s. Before there is any growth it counts four shortest steps, from the size of its key indexes, because 20,000 long rows can exceed the rest: without that, a join of 15,000 rows of 20 KB still filled disks with 220 MiB free. The leader then fails the backfill instead of taking a step.
One short node is enough, unlike for rollups: a replica that fills its disk needs space even to restore the other's checkpoint.

Skipping a dropped view in a replay was rejected. It changes the chunks of snapshots that subscribers are reading at that moment, so each such `DROP` would make shards restore. So a disk that something else fills during a step still needs that space back.

**Tests.** `BackfillReserveTest`, `BackfillLimitScenarioTest.viewFailsBeforeItFillsTheDiskOfAMergeNode`.

**Cost.** No view can be created while a live merge node lacks its reserve. A node of release 4 reports none.
