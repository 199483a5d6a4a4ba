# Replication overwrites commits to a replica (detected, not prevented)

**Found by** the design review in [store-identity.md](store-identity.md).

**Symptom.** A node on a replica that is still being updated acknowledges a commit, and the next replication replaces its log entry with the original's. Unless it could reach a node of the original, it went on:
it acknowledged more events, and applied the original's later entries on top of its own, so its totals were those of neither lake.

**Fix of the second part.**

- Each entry has the commit time of its predecessor. No node or tool applies an entry after another predecessor, so a mixed log is refused, also after a restart.
- Once a second, a process that has led reads back the oldest unexpired entry since its first, and exits if it was replaced or deleted.
- A node that skips to a manifest checks that its own last snapshot is in that history.

The first version watched only the first entry. An independent model tester showed that a source which has trimmed its log never replaces that one, and that the node then adopted the source's manifest.

**Why the loss has no fix in the node.** Between two runs of a periodic replication, the replica has exactly the bytes of a finished copy, on which nodes must commit. The overwrite comes after the
acknowledgement, from a program that ignores put-if-absent. Refusing every copy until an operator confirms it would only move the same mistake to that step, and would break each move of a lake.
Giving a copy's log other keys would not help either: the original's cleanup, or a replication that deletes, removes files that the copy needs. A replication that replaces all of the replica's entries while no node runs leaves no trace.

The two gaps of the store check are alike. A clone that has the fingerprint and the newest sentinel has lost up to a second of writes, which no node can bring back. An endpoint that leads to two stores can send the check to
one and the write to the other, because no S3 request is conditional on another object. Where either makes one log of two histories, that log is now refused. These two follow from reasoning and were not run.

**Tests.** `ReplicaLakeTest`. The loss itself is excluded by a [requirement of the deployment](deployment-requirements.md).

**Cost.** A field in each entry, and one read a second on a node that has led. A mixed log does not open until the lake is copied again, or the replaced entry is restored.
