# `diff` and `duckdb-view` succeeded without their output

**Found by** independent model testers of the operator's tools and of files.

**How it showed.** On a full disk, `diff` wrote 0 of 25,028 bytes and exited with 0. `duckdb-view` also answered for a snapshot id that a restore had lost, with the backup's rows.

**Cause.** `PrintWriter` and `System.out` each swallow write errors. `SnapshotSql` did not know of lost ids.

**Fix.** Every command writes to the file descriptor, and exits with 2 if a write has failed. `SnapshotSql` refuses a lost id for all its callers.

**Tests.** `OutputFailureTest`, `DamagedFilesTest.duckDbViewRefusesASnapshotThatARestoreLost`.

**Cost.** A command whose output is piped into `head` may exit with 2.
