# Replication overwrites commits to a replica (open)

**Found by** the design review in [store-identity.md](store-identity.md).

**Symptom.** A node on a replica that is still being updated acknowledges a commit, and the next replication replaces its log entry with the original's.

**Why it has no fix in the node.** Between two runs of a periodic replication, the replica has exactly the bytes of a finished copy, on which nodes must commit. The overwrite comes after the
acknowledgement, from a program that ignores put-if-absent. Refusing every copy until an operator confirms it would only move the same mistake to that step, and would break each move of a lake.

The two gaps of the store check are alike. A clone that has the fingerprint and the newest sentinel answers every request as the original does. An endpoint that leads to two stores can send the check to
one and the write to the other, because no S3 request is conditional on another object. These two follow from reasoning and were not run.

**Test.** `ReplicaLakeTest`, expected to fail.
