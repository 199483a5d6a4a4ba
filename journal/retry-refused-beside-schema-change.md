# The retry of a committed request was refused beside a schema change

An independent tester's keyed request committed in the snapshot of a `RENAME COLUMN`, and its retry got 400, which clients take as proof that nothing was written. After `DROP TABLE` a retry got 404, and after a new `CREATE TABLE` 422.

**Cause.** The fallback for a retry parsed the body under the schema of its snapshot, which includes that entry's own change. The table was resolved before the key was looked up, and the digest includes the table's id.

**Fix.** If the key has committed and the current schema does not give its digest, the name and the body are read under the schema before that snapshot. The log's fence guarantees that it accepted the first attempt.

**Test.** `ChangedSchemaRequestTest`.

**Cost.** Another body under a used key is read twice before its 422.
