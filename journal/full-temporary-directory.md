# A full `java.io.tmpdir` stopped a node

**Found by** an independent model tester of the clients.

**Symptom.** The node exited at its first compressed write. A schema change failed with 500, and kept failing after space was freed.

**Cause.** zstd and DuckDB extract their native libraries there at first use, and the JVM never repeats a failed class initializer.

**Fix.** A node loads zstd when it starts, and refuses to start with an error that names the directory. Before it first loads DuckDB it checks for space, and otherwise answers 503.

**Test.** `TemporaryDirectoryTest`.
