# One wrong clock of several decided the commit time

**Found by** an independent tester of the core, with libfaketime.

**Symptom.** A reader that was two days ahead was replaced twice under new node ids, as pods are, and the lake tagged those days. And of two nodes that restarted after a day, the one that was 20 hours behind decided.

**Cause.** The reading of a node's clock outlived it for 15 minutes, so that a wrong survivor stays outvoted; three readings of one machine outvoted two running nodes. Of two clocks the one nearer to the log counted, which after a downtime is the earlier.

**Fix.** A stopped node's reading is dropped once a later entry disagrees with it. The store's clock decides between two that clearly differ. It counts only while its current reading agrees with the one at the process's start.
The current one alone would give two votes to a step of the machine that hosts both the store and a node. The first fix used the initial one alone: a second tester suspended a node for 40 s,
which stopped its monotonic clock too, and the stale reading confirmed that node's wrong time.

**Still open.** Without a store's clock, two nodes with times 4 and 24 hours after the last entry cannot know which downtime is true. A machine that hosts the store and a node, and boots with a wrong clock, now wins against one other node also when it is ahead.

**Tests.** `ClockScenarioTest.replacedNodesWithOneWrongClockDoNotOutvoteTheRunningNodes` and `CommitClockTest`, whose two nodes without a store's clock are expected to fail.
