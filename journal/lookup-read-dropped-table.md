# A row lookup returned the row of a dropped table

Two independent testers looked up rows beside `DROP TABLE; CREATE TABLE`. About 1% named a later snapshot and had the old table's row; after a pause of the node nearly all did, even with the new write's `min_snapshot`.
Once, two columns that had exchanged their names had the old ones.

**Cause.** The node resolved the name in its own schema, and the replica answered at its own snapshot. Only the number of columns was compared.

**Fix.** The lookup asks for a snapshot that has the table, waits until this node has applied the snapshot of the answer, and resolves the name there. If that gives another table, the request is parsed and run again.

**Test.** `ReusedNameTest` pauses a follower across re-creations and renames, and checks each route.

**Cost.** If the replica is ahead of the node, the node reads the end of the log first, and answers 503 if it cannot. After a table is altered, its lookups wait for the merge of that snapshot.
