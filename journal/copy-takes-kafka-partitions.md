# A node on a copy of a lake took the original's Kafka partitions

**Found by** an independent model tester of copies. The original had 96 of 186 records, and reported no lag and no failure.

**Cause.** The default `group.id` is the lake id, which a copy keeps, so Kafka divided the partitions between the two clusters.

**Fix.** `ClusterAssignor` gives every partition to each cluster in the group, also under a `group.id` that two lakes share. Two consumers are of one cluster if each is a member in the other's log.
The group keeps its name, and so its ACLs. Kafka's assignors are not offered as a fallback: a copy on which an upgrade is rehearsed would then take the partitions of an original that runs release 2.

With `group.protocol=consumer` or a `partition.assignment.strategy`, Kafka still divided the partitions. A node now ignores both, and logs that. Refusing them would stop configurations that release 2's manual allows.

**Open.** If another consumer of the group has `group.protocol=consumer`, such as a node of release 2, the broker assigns the partitions to all members, so a client cannot.
A node then counts a failure, and logs the consumers that no node of its cluster has announced. An expected failure shows it, and checks the report.

**Rejected.** A group name from the lake's path or fingerprint: both can differ between the nodes of one cluster, and a new name breaks ACLs. Client ids: a copy often has the same node ids.

**Tests.** `SharedGroupTest`, `ClusterAssignorTest`.

**Cost.** A rebalance whenever an ingest node starts, and one description of the group every 3 s from each node. No rebalance is incremental.
