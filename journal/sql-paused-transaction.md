# A transaction loses its snapshot while its node is paused

**Found by** a model's check of recorded client histories under faults. **Open.**

**Symptom.** After a pause of its node that outlasts the retention, a transaction's next `SELECT` gets 72000. No answer is wrong, and a new transaction works.

**Cause.** A transaction creates its pin after half of the retention, which a paused node cannot do.

**Designs that were considered, and not built.**

| design | objection |
| --- | --- |
| Pin at the first `SELECT` | psycopg opens a transaction for each tile, which would add two log commands to it and need a writable lake. |
| Pin after 1 s | It only narrows the window, and ordinary transactions would use up a seller's 4 pins and an analyst's 32. |
| The leader pins for a silent node | It cannot tell a pause from a kill, after which the pins of dead transactions would hold those limits for 10 minutes. |
| Rebuild the expired snapshot, as for a past tag | Any seller could start a replay of the lake. |

**Test.** `SqlTest.aTransactionKeepsItsSnapshotWhileItsNodeIsPaused`, an expected failure.
