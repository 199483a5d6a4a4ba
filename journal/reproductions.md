# The reproductions of earlier defects, at release 4

Independent testers left 123 scripts for the defects of release 2. They ran once against 712f930b, three at a time, at load averages of 70 to 380.

| outcome | scripts | cause |
| --- | --- | --- |
| Passed | 105 | |
| **A regression** | 1 | Empty readers on a slow store stopped commits for 15 s. It is [fixed](store-identity.md#a-clone-that-is-taken-during-a-pause), and the script then passed twice. |
| Could not run: Debezium | 12 | They test the inference of a database's order, which [was removed](debezium-format.md), and their worker lacks the exactly-once support that the example connector requires. `SourceContract` and the sources' fault tests have such faults for the direct sources. |
| Refused: `load` | 3 | They load other values with an equal version, which now [needs `--on-conflict`](load-compares-rows.md). |
| Refused: the zone `CET` | 1 | Release 3 refuses it too. |
| Could not run: a scan through HAProxy | 1 | The scan was too fast to exceed the timeout that the script needs. |

**Wrong guess.** I first took the regression for the machine's load, since that script depends on speed. It failed again with priority, and release 3 passed beside it.

The project's own suite had not found it: `ThrottledClusterTest` has a store that refuses requests, and none had one whose every request is slow.
