# The tools read damaged event files, and `backup` kept them

**Found by** independent model testers of the operator's tools and of storage faults.

**How it showed.** After one flipped bit, `diff` printed a wrong amount and exited with 0, and `verify` blamed the correct views. `backup` succeeded over a damaged file in its target.
It also kept a change log segment of another history under the same name, and the restored lake answered 100,100 cents for 102.

**Cause.** DuckDB and Spark were given files without a look at the CRC-32C in the log. `ObjectCopier` compared names only.

**Fix.** `verify`, `diff`, `erase` and `duckdb-view` check each object before DuckDB reads it. Spark checks each source as it reads it. `backup` and `restore` check what their target has:
event files and pack indexes by their checksums, and derived objects against the source's.

**Tests.** `DamagedFilesTest`, `VerifyCommandTest.unreadableEventFileIsAnError`, and `SparkTest`, which had itself relied on the defect: it flipped a bit in a file to get a difference of one cent.

**Cost.** Not timed. On a directory the tools read each file once more. `duckdb-view` now reads the table's files, where it read only metadata. Spark downloads whole files instead of
the needed columns, since only a whole file has a checksum. An incremental backup still writes only what is new, but reads all of its target and the lake's derived objects.
A file that is damaged after `duckdb-view` has printed its statement is not noticed.
