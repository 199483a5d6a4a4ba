# One wrong clock of several decided the commit time

**Found by** an independent tester of the core, with libfaketime.

**Symptom.** A reader that was two days ahead was replaced twice under new node ids, as pods are, and the lake tagged those days. And of two nodes that restarted after a day, the one that was 20 hours behind decided.

**Cause.** The reading of a node's clock outlived it for 15 minutes, so that a wrong survivor stays outvoted; three readings of one machine outvoted two running nodes. Of two clocks the one nearer to the log counted, which after a downtime is the earlier.

**Fix.** A stopped node's reading is dropped once a later entry disagrees with it. The store's clock decides between two if neither continues the log, as after a downtime.

**Failed attempts.** Two versions let the store decide at any time: first by its reading at the process's start, then by a current reading that agreed with that one. A new tester broke each by suspending a node,
which stops its monotonic clock too, so that the stale reading confirmed its wrong time. The narrower rule gives up one case, which `CommitClockTest` had: a clock that resumes within 5 s of the last entry still wins.
So does one that has already led alone. Release 2 has both cases too, whereas the wider rule added a new one and rewrote earlier times.

**Still open.** Without a store's clock, two nodes with times 4 and 24 hours after the last entry cannot know which downtime is true. A machine that hosts the store and a node, and boots with a wrong clock, now wins against one other node also when it is ahead.

**Tests.** `ClockScenarioTest.replacedNodesWithOneWrongClockDoNotOutvoteTheRunningNodes` and `CommitClockTest`, whose two nodes without a store's clock are expected to fail.
