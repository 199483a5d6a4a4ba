# A failed CHECK left views with their table's former columns

**Found by** the developers; it was a known issue of release 4.

**Symptom.** One change altered a column, and one of its `CHECK`s or new definitions failed. The current rows kept their former columns, and ingestion the former type or `NOT NULL`, until a manual `REFRESH`.

**Cause.** All replacements of a change failed together, but the table's change is not undone.

**Fix.** From feature level 5, a change marks the replacements that only follow its columns, and `DependentBackfills` lets them survive the others. If such a replacement fails itself, as on a full disk, or if the failed definition is that of a view that uses the column, `REFRESH` is still needed: an automatic retry would fail again, and use up the lake's schema changes.

**Test.** `ViewDependencyTest.viewsFollowTheirTableAlthoughAnotherBackfillOfTheChangeFails`.

**Cost.** The stored field `dependencies`.
