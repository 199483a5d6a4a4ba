# Nothing compared the two replicas of a key bucket

**Found by** a model's audit of background work after [abandoned-spill.md](abandoned-spill.md). No divergence was observed.

**Audit.** Unlike a spill, no task of the merge reads state that can move on:

| work | why a late or second writer is harmless |
| --- | --- |
| Flush | It writes a sealed overlay and an immutable range, both named by their snapshots. |
| Compaction, erasure | Their inputs are leased runs, and the output has their range. A bucket is reopened or deleted only once no task runs. |
| Index checkpoint | Its snapshot is that of its leased runs. A file's key has its checksum, so two writers share no file unless it is equal, and either manifest is a whole chain. |
| Change log | A segment's key and content name its positions. |
| Split, backfill | Their steps are log entries that each replica executes at that snapshot. A repeated proposal has no effect. |

So two writers differ only if an index is already wrong, by a defect or a memory error. Subscribers took the first replica's changes and dropped the second's unread, so that stayed unnoticed.

**Fix.** A subscription compares the checksums of what merge nodes send for the same positions, and stops its node at a difference. Up to three serving nodes read both replicas at all times; more do so
only during a failover. The first copy may have been applied by then, and the comparison cannot tell which is right: `verify` can.

**Test.** `MergeGuardTest.subscriptionStopsAtReplicasThatDisagree`. The simulation and the merge's fault tests run with the check.

**Cost.** One CRC-32C of each received chunk; not timed.
