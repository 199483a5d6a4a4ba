# Erasing values of a source's table

## Problem

An erasure masks every event of its keys up to the end of its first phase. A value that the database wrote in that time was erased too, and the row differed without a stop.
The check that the current rows lack the values also came before the erasure's log entry, with nothing to order the two.

## Options

Only the last was built; the others were judged by reading.

| option | verdict |
| --- | --- |
| Pause the source until the first phase ends | That phase compacts every index. All views of the source would be stale for as long. |
| Hold back only a commit that writes an erased key | Needs a second fence between the check and the start, which a busy source would always break. |
| Copy again after each erasure | Reads the whole database, and stops a source that keeps dropped partitions. |
| **Erase only up to the source's version at the check** | Versions of a source only grow, so this is a position in the database's history. Nothing waits. |

## Consequences

- A lookup may answer from a later snapshot than it asked for. With one pass, an old value could have a version above the limit, followed by the delete that the lookup saw. So the rows are checked twice, and the limit is read in between.
- A new source starts above the highest version of an event, which may be below the limit, and an erasure of an ordinary table has no limit. The log therefore refuses a new source for a table that is being rewritten.

**Tests.** `SourceConcurrencyTest.erasureKeepsAValueThatTheDatabaseWritesWhileItRuns` and `SourceRulesTest.erasedTableGetsNoNewSourceUntilItIsRewritten`.
