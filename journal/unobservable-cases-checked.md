# Which copies and clocks a node can observe

[An earlier argument](deployment-requirements.md) made five cases requirements, because no node could observe them. An independent tester, who had not written it, checked it on release 0.4.0.
It holds for its two pairs of histories. But it limits a node's inputs to the store, messages and clocks, and it applies the impossibility of seeing a *future* overwrite to losses that have happened. So these are bugs. The remedies below are its proposals.

| case | observable? | evidence | remedy |
| --- | --- | --- | --- |
| A young block-level clone that lacks an entry which the node knows | Yes | 2 of 2 runs, on a clone emulated in place: the node acknowledged 4 and 5 more requests, left a hole in the log, and exited at its next start | Read entry N-1 beside the boundary after each append. That is one more GET for each commit |
| A paused node resumes on a clone, and its peers are silent | Not the clone, but the ambiguity | Reading | Refuse writes until a member answers or is drained |
| A later overwrite by replication | No | The earlier argument | |
| A start on a replica | Yes, unless it is a block copy | Reading | Store the fingerprint in the lake, and continue at new ids if it differs |
| An overwrite while no node runs | Yes, if a data directory survives | One run: the node discarded its index, lost 500 cents and logged no warning | Exit if a local anchor of this lake is not in the log |
| A suspended machine | Yes | Reading | Take the larger of the monotonic and the wall-clock age for staleness and the grant lease |
| A clock that is not synchronized | Mostly | `adjtimex` reports it without privileges | Postpone daily tags and refuse `as_of` meanwhile |
| A wrong time source, with a reboot | No | The earlier argument | |
| Recovery from a plain copy | Yes | One run: snapshot 9 had 7,000 cents, and then 1,004 | As for a start on a replica |

## What became of the remedies

[The young clone](clone-lacks-last-append.md) and [the suspended machine](suspended-machine.md) are fixed for the most part. The others were worked out against the code, and not built:

| remedy | obstacle |
| --- | --- |
| Refuse writes until a member answers | A last survivor would stop committing after any pause of 4 s or a slow store's gap, until an operator drains the others. That is likelier than a clone |
| Continue at new ids if the fingerprint differs | The lost ids are in the lake's `config`, which a process reads once, and 21 classes rely on that. A directory's fingerprint can differ between two NFS clients or after a reboot, so a starting node would renumber a lake on which others run. It needs a gap that is a log entry |
| Exit if a local anchor is not in the log | It brings back no commit. A recovery from a copy, with the nodes' disks intact, gives the same evidence and is a supported procedure |
| Postpone daily tags while `adjtimex` reports no synchronization | The virtual machine of these tests reports that although its clock is right, so such a machine would never get a daily tag. A timeout would trade this error for another. As a tie-breaker between two nodes it is sound, but needs a field in the heartbeat, and no test here can set that state |

**Tests that are expected to fail:** `ClonedStoreTest.nodeWithSilentPeersRefusesACloneThatWasTakenDuringItsPause`, `CommitLogTest.appendFailsIfTheStoreLacksThePreviousEntry`, `ReplicaLakeTest.commitToAReplicaSurvivesTheNextReplication`, `RestoreTest.recoveryFromAPlainCopyReusesNoSnapshotId`, and four of `CommitClockTest` and `StoreClockTest`.
