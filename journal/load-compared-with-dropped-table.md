# A load was compared with the dropped table of its name

An independent tester paused a node while another ran `DROP TABLE; CREATE TABLE`, and then sent it a compared load. It answered 200 with all rows unchanged, and the new table stayed empty, in 16 of 16 attempts.
A second tester saw the same cause give a false 422 beside `ADD COLUMN ... DEFAULT`, with the advice to pass `replace`.

**Cause.** The body is parsed before the node reads the end of the log, and nothing compared the two schemas. The log's fence covers only the tables of a commit's files, and this commit had none.
Extending that fence would not have helped: a commit without rows carries the newest schema version.

**Fix.** `SchemaCatalog.Versions.findUnchangedTable` resolves the name again at the snapshot of each comparison, and before a 422. Another table, or other columns, give 503, which `load` retries.
The commit's [condition](conditional-commits.md) covers a change after the comparison, also for a chunk that writes nothing.

**Tests.** `ComparedLoadTest` and `ReusedNameTest`.

**Cost.** A 422 waits for one more read of the log's end.
