# A rebuild starts before its snapshot is in the state

**Found by** the simulation, in one seed with rebuilds.

**Symptom.** A node that had fallen behind the trimmed log exited with `snapshot 194 has neither files nor a pack`.

**Cause.** Such a node loads the newest manifest. That publishes the catalog at once, while the state is replaced only after further reads of the store. In between, the merge saw a rebuild in the catalog, and read the events up to its snapshot from the old state.

**Fix.** `BulkBuild` waits until the state has reached its snapshot, whoever starts it. The catalog still runs ahead of the state for that moment.

**Test.** `BulkBuildTest`. The seed passes with the fix alone.
