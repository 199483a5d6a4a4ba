# SIGTERM before the first Iceberg version halted the node

**Found by** an independent tester. It is probably the [unexplained exit](restart.md#the-normalized-workload) with the same message, whose stack trace was not kept.

**Symptom.** A node that got SIGTERM about 9 s after its start logged `Stopping the node: null`, reset its connections and exited with 1.

**Cause.** The node drained inside a JVM shutdown hook, while maintenance went on. Iceberg's `ThreadPools` registers a hook when it is first loaded, which then fails with an `ExceptionInInitializerError` without a message.
Any library that is loaded late could do the same, and the hooks of those that were loaded ran beside the drain.

**Fix.** Loading that class early would have fixed one library. Instead the node handles the signals itself, and the JVM's shutdown begins after the stop. A failure without a message is logged with its class.

**Test.** `ShutdownHookTest`.
