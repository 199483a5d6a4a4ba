# A rerun of `load` reverted corrections

Independent model testers of `load` and of upgrades found reruns that committed their rows again, and so replaced later rows of an equal version:
after `ADD COLUMN`, after the upgrade from release 1, and when two data sets began with the same part.

## Cause

The id and the position hashed the request bodies, which depend on the table's columns and on the release. A missing or different cursor meant
that all rows were sent, also after 1,000 other loads had displaced it.

## Fix

[A cursor belongs to a command](new-load-skipped.md), and its position hashes each row's own values. The names of displaced cursors enter a Bloom filter in the log's state,
so such a rerun is refused. `LegacyLoads` recomputes the ids of releases 1 and 2, for each earlier set of columns.

Test: `LoadRerunTest`, `FeatureLevelTest.refusesALoadThatRelease1MayHaveForgotten`, `CursorsTest` and `LoadPositionTest`.

## Cost

From feature level 3, the state keeps 10,000 load cursors, and 1.8 MB for the filter once one is displaced. A false match refuses a new load until `--reload` is passed.
A cursor that release 1 or 2 displaced left no trace. So if a lake has 1,000 cursors when it reaches feature level 3, a file from before then that matches none needs `--reload`, even if it is new.
Two cases cannot be known, and count as new loads: such a file whose modification time was renewed, and a rerun before that level, when no time separates old files from new ones.
