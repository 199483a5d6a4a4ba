# A leader on a read-only mount stopped all commits

**Found by** an independent model tester of storage faults.

**Symptom.** With the lake read-only on the leader alone, every write to every node got 503 for the 60 s of the test. The leader did not change, and all nodes stayed ready. A maintainer
on such a mount likewise kept its duty.

**Cause.** A node's fitness to lead and to maintain depended only on its reads of the log. A failed append was logged and repeated.

**Fix.** `LakeWriteMonitor` sees every failed write of a node, and then writes probes. After 1.5 s of failures, or an append that hangs for 5 s, the node reports that it cannot lead, which also moves the
maintenance. It becomes unready only once the log has grown without it, because an idle peer's report does not show that the lake is not full for all.

**Failed attempt.** Masking the readiness outside its state machine let a node return 1,066 ms stale, where the limit is 1 s. `SimulationTest` found that.

**Test.** `UnwritableLakeScenarioTest`.

**Cost.** Four small writes a second on each node while its writes fail. On a full lake `leader_id` is null.
