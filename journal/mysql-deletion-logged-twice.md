# A cascading `DELETE` stopped a MySQL source

**Found by** two independent testers.

**Symptom.** A `DELETE` of a parent and its children, with `ON DELETE CASCADE`, stopped the source: the log "lacks an earlier change".

**Cause.** MySQL 9.6 logs the child's deletion twice, once for the cascade and once for the statement.

**Fix.** With cascades, a deletion that directly follows a deletion of its key is ignored. Any other removal of a missing row [starts a copy](mysql-cascade-into-updated-row.md).

**Test.** `MySqlTriggerTest.continuesAfterADeletionThatIsLoggedTwice`.
