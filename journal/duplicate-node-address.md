# Two processes with one node id and one advertised address replace each other (open)

**Found by** a review of the code, and reproduced with two processes on different `--host` addresses.

**Symptom.** Beside a lone node, the log got 197 `add_member` entries and 105 changes of the leader in 20 s, and 6 of 66 readiness checks failed. All 66 writes were acknowledged.
A duplicate of a follower in a cluster of two changed nothing. With another node id and the same address, the leader changed 43 times, and no request failed.

**Cause.** `FailoverMonitor.hasOwnAddress` assumes that a process with its own address has ended, which holds only on one machine.

**Why it is open.** No fix was built. An exit of the older process would stop a healthy member, and an exit of the newer one a valid replacement.
The process that receives no message from the other could exit after repeated replacements.

**Test.** `HostFaultScenarioTest.processesWithOneNodeIdAndAddressStopReplacingEachOther`, which is expected to fail.
