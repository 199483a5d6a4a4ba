# Rolling upgrades

**Problem.** The first node of a new release raised the lake to its own feature level, so every upgrade stopped all nodes, and none could be undone ([feature level](feature-level.md)).

Only the chosen options were built, so the others have arguments and no numbers.

| question | options | choice |
| --- | --- | --- |
| Who raises the level | The leader, once all members support it; an operator | An operator, by `upgrade`. An automatic raise would end the way back with the last restart, before the release has run under load. |
| Where support is checked | In the node that takes the request; in the log | In the log, from the ranges that the members joined with. A check before the proposal would race with a node of the earlier release that joins. |
| A node that is down | Ignore it; wait for it | A member or a missing node blocks the raise, and is named. A node that has left does not: it exits at the first entry of the new level, and changes nothing. |
| Peer messages and derived files | Negotiate a version for each connection and format; follow the lake's level | The lake's level. One number then decides everything that two releases must agree on, and tools read the same number. |
| From release 3 | Speak its protocol too; one last restart of all nodes | The restart. Release 3 advertises no levels, and its messages have changed since. An unfinished backfill continues. |

## Test

`RollingUpgradeTest` runs a build that supports one more level, which exists only in test code. It replaces one node at a time under the history checker, and raises the level. No tile was refused (one run of 84 s, busy machine).

Its first assertion, that no tile is refused, measured the machine. Two runs at a load average of 340 to 400 had 60 and 59 refusals, of unrecorded kinds. Three runs with a record, at a load average of 110 to 170 on 32 cores:

| run | before the first SIGTERM | later | run queue delay of the commit path, per second |
| --- | --- | --- | --- |
| 1 | 68 | 0 | not measured |
| 2 | 18 | 0 | 1.5 s or more at each refusal; about 0.8 s in the rest of the run |
| 3, confined to 8 of the cores | 46 | 3, on one node that lagged for a moment | 1.5 s or more at each refusal |

Each was a 503 for a snapshot that was late. All but three came within 25 s of the first start, when the JVMs are cold. The delay is the sum over the stages (log, transport, merge, apply) of the time for which their most delayed thread was runnable without a processor.
The common commit interval was a suspect, but it delays an entry by at most a quarter of its interval. So was the challenge after a gap in the sentinels, which no run has excluded as an addition to a stall of over 4 s; run 2 had no such gap in commits.

**What failed.** The test then accepted a refusal of that kind with a delay of at least 1 s per second (6a2ffb21). A review showed that this was weaker: a sum over seven stages and four nodes proves no starvation, a fifth of all windows passed on a busy machine, and the number of refusals had no real bound.
So the test allows no refusal again, and runs while no other class does. `RollingRestartScenarioTest` allows none in simulated time.

That level changes only the number. So the test shows that a node writes at the lake's level and that the fence holds. It cannot show that a later release keeps the earlier formats: each release needs this test against the real previous one.
