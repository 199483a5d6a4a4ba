# A refused `restore` put its checkpoints into another restore's lake

**Found by** an independent model tester of the operator's tools.

**How it showed.** A slow restore of Tuesday's backup overlapped a restore of Monday's to the same location. It exited with 2, but the lake answered 51,000 cents for 1,000.
In another run, the lake had one restore's `config` and another's manifest.

**Cause.** The location was checked once, before the copy. Checkpoints of snapshots that the winner had lost looked like its own. Each run also wrote its manifest before `config` decided the winner.

**Fix.** `claim` names the backup's lake, snapshot and commit time, and a restore of any other backup is refused. Runs of one backup copy the same objects.
The first of them to create `restoration` decides the config and the state, and every run publishes those.

**Rejected.** Letting a rerun take over the claim for a newer backup, as release 2 in effect did: nothing shows that the earlier run has ended, and a paused one may write after any check.

**Tests.** `LocationTest.restoreRefusesALocationToWhichAnotherBackupIsRestored` and `concurrentRestoresPublishOneConfigWithItsState`.

**Cost.** An interrupted restore starts again, in an emptied location, if its backup has been updated meanwhile.
