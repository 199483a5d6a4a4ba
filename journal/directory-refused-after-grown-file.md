# A directory stayed refused after its grown file was loaded

An independent model tester of `load` followed the advice to load a grown file alone. The directory's command was then refused for good, also with `--resume`.

**Cause.** `LoadPlanner` refused the changed list before the files' own cursors were read.

**Fix.** `--resume` goes on if the list has only loaded, unchanged files and then new paths.

**Test.** `GrownFileLoadTest.resumeContinuesADirectoryWhoseGrownFileWasLoadedAlone`.

**Cost and limit.** Up to two more status requests for each file of such a run. The command needs `--resume` until it has sent a row.
