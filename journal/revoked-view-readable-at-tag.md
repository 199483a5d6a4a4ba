# A seller read a revoked definition at a tag

**Found by** two independent testers of release 4.

**Symptom.** Tag, `rebuild`, `REVOKE`, a harmless new definition, `GRANT`: at the tag, seller 1 read seller 2's revenue. `REVOKE` and `DROP` in one change had the same effect without a rebuild.

**Cause.** A past view had the last grant of its id. A `REVOKE` after a refresh reached only the new id, and one beside a `DROP` left no version that had the view without its grant.

**Fix.** `PastGrants` keys grants by query, which a refresh or a widened column keeps. Each version also records its `GRANT`s and `REVOKE`s by lineage and name, and those narrow every earlier definition. Only a grant of the same query widens one again. Grants are derived from the DDL, so a node of this release corrects them at its start.

**Tests.** `ViewDependencyTest.theGrantOfANewDefinitionReopensNoEarlierOne` and `aGrantAfterARefreshCoversTheEarlierSnapshots`, `RandomDdlTest`.

**Cost.** After a `REVOKE`, a definition that was replaced stays closed to sellers for good.
