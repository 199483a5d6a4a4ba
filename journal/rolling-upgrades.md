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

`RollingUpgradeTest` runs a build that supports one more level, which exists only in test code. It replaces one node at a time under the history checker, and raises the level. No tile was refused (one run of 84 s, busy machine). A run at a load average of 340 refused none during its five restarts, but 60 of 23,792 outside them, and failed. Its leader had stalled for 3 s before the first restart; the refusals have no recorded times, so that cause is likely but not shown.

That level changes only the number. So the test shows that a node writes at the lake's level and that the fence holds. It cannot show that a later release keeps the earlier formats: each release needs this test against the real previous one.
