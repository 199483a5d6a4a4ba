# With partitioned shards, a restart on a read-only lake refused reads

**Found by** an independent model tester. With two replicas on three nodes, the restarted node stayed unready, answered 8 of 12 tiles and refused totals. With one replica, all nodes refused totals.

**Cause.** A process that [starts on a read-only lake](restart-on-read-only-lake.md) admits no peer, and no peer admits it, so neither reads the other's shards.

**Fix.** It restores the unreachable shards from its own lake, in batches and only while its disk has its reserve, and drops them once it has joined.

**Open.** With one replica, the other nodes still refuse the restarted node's shards. To them it is the same as a node on a copy, or a failed node, whose shards they cannot reassign without the log.
Reads without admission would have to cover routing, slices and held snapshots, with a proof of a common log in each; that was not attempted. Restoring those shards on every node would risk the disks of the healthy ones.

**Tests.** `UnwritableLakeScenarioTest.restartedNodeServesEveryShardUntilTheLakeIsWritable`, and the expected failure `peerAnswersForTheOnlyReplicaAfterItsRestartOnAReadOnlyLake`.

**Cost.** The disk space of all shards on that node, for the duration of the fault.
