# `schema --apply` is refused because of the cluster's own change

**Found by** `AlterTableTest`, once.

**Symptom.** The command exited with 2 and `base_version=2 is not the schema's version, which is 3`, although nobody else had changed the schema.

**Cause.** The end of a replacement, and later the expiry of the replaced views' snapshots, each take a schema version. One of them committed between the command's read of the version and its request.
By elimination it was the expiry, which the test's retention of 3 s puts at about that moment.

**Fix.** The command sends the change again if every version in between is the cluster's own. Another user's change still gives 409, and so does the drop of a view whose backfill has failed.

**Test.** `SchemaChangeRetryTest`. `AlterTableTest` is unchanged.
