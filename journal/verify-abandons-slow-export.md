# `verify` abandoned an export that was making progress

**Found by** seed 118 of `RandomLimitsTest`.

**Symptom.** `verify` exited with 2 and "no data for 120 s". The table had a million events, and the node 512 MiB.

**Cause.** An export that exceeds the heap is read in partitions, and sends nothing before the last. Thread dumps showed the node scanning them.

**Fix.** Until an export's response begins, `verify` waits for as long as `/health/live` answers. The node limits each partition's time. A reading of this fix found that a connection lost without a reset would hang the command for good, so the wait ends after 6 hours.

**Test.** `NodeClientTest`.
