# Answers exceeded the default staleness limit after a pause

**Found by** a benchmark, and reproduced by an independent model stress tester.

**Symptom.** Just after a pause of 20 s, a node answered with 200 and a staleness of 20.5 s, although the lake and the merge node were reachable.

**Cause.** The limit is lifted while the lake or a merge node is unreachable. After its own pause a node took both for unreachable. It also allowed any staleness for 5 s after it first saw a newer snapshot.

**Fix.** The exception needs 20 consecutive heartbeat ticks in which a poll fails or hangs, or a merge node is silent. The allowance of 5 s is gone; a read waits up to 1 s for a fresher snapshot instead.

**Test.** `VisibilityScenarioTest.nodeGivesNoAnswerAboveTheDefaultLimitAfterItsPause`.

**Cost.** A node that needs over 1 s to catch up after an outage refuses reads meanwhile.
