# A node could stop at a difference that an erasure explains

**Found by** a model's reading of [the comparison of replicas](replica-divergence.md). Only a unit test has shown it.

**Cause.** After an erasure, a replay omits or changes a dropped view's changes. The comparison allowed for that by its node's own state, which may lack an erasure that the sender has read.

**Fix.** If the snapshot may have expired, the node reads the end of the log before it decides. At a retained snapshot, which no erasure affects, it still stops at once.

**Test.** `ReplicaComparisonTest`.

**Cost.** A true difference at an old snapshot stops the node only once it reaches the lake.
