# CASCADE dropped a view that no longer used the column

**Found by** an independent tester of release 4.

**Symptom.** One transaction redefined a view without a column, and dropped that column with `CASCADE`. The view and its grant were gone; PostgreSQL keeps both.

**Cause.** The old definition answers until the switch, so it counted as a dependant, and a drop takes a view with its replacement.

**Fix.** A cascade from a column, a table or a view is refused if it reaches a view only through a superseded definition. Keeping the view would leave its name without an answer until the switch, and without a view if the replacement failed.

**Tests.** `ViewDependencyTest.cascadeDropsNoViewForItsFormerDefinition`, `RandomDdlTest`.

**Cost.** The `DROP` needs a change of its own.
