# Kafka: who reads which partition

**Problem.** A copy of a lake has the original's id, and so had its consumer group: Kafka divided the partitions between the two clusters, and the original had 96 of 186 records, without lag or failure.

| option | result |
| --- | --- |
| A group name from the lake's path or fingerprint | Both can differ between the nodes of one cluster, and a new name breaks ACLs. |
| An assignor that gives every partition to each cluster in the group (release 3, 242 lines) | One consumer with `group.protocol=consumer` makes the broker assign for all. The node could only report it. |
| Each node's topics in its `Member` entry of the log | A change of the format, and a node that is a member but cannot reach Kafka or commit would keep its partitions. |
| No group: partition `p` goes to consumer `p mod n` of those that a node hears | Rejected on paper. If B and C each hear only A, then A divides by three and they by two, and partition 2 has no reader. |
| No group: rendezvous hashing | Covers every partition, but does not balance six partitions on three nodes. |
| **No group: a ranking from the membership, whose first rank rotates and whose others are hashed** | Chosen. |

The ranking is the same on every node, and only the set of live consumers can differ. The first live consumer of a ranking finds none before itself, so it reads the partition whatever it has heard.
A second reader is harmless, because only one can move the cursor. `PartitionAssignmentTest` checks the coverage with 2,000 random views.

The consuming thread announces its topics twice a second, and an announcement lasts 5 s. So one rule covers a node that is dead, paused, stuck in a commit, cut off from Kafka or started with other topics.
The announcement also has the node's stops, for `status`. Stops from the cursors would have been simpler, but a cursor stays after its option is removed. The errors are left out, because they quote values and a writer may read the status.

**Cost.** While a member is absent, or where nodes have different topics, the balance is only statistical. Nodes that cannot reach each other both read everything, and repeat the work of the commits that they lose.
