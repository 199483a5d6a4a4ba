# A GRANT beside a parent's replacement opened the child's former query

An independent tester removed private rows from a view and granted its child, in one change. Sellers read the private rows until the switch, and at earlier tags for good. Release 4 did the same.

**Cause.** A `GRANT` spared the former definition only if the replacement was already declared. Those of dependants and of current rows are declared after the script's last statement.

**Fix.** After that statement, `GrantCompiler.closeSupersededViews` narrows each view that the script replaces by another query to the grant that it had before, whatever the order of the statements. Declaring the replacements earlier would have changed the ids of stored DDL. No log rule depends on a grant, so stored changes get the rule too, which closes the tags that release 4 opened. Nodes of release 4 serve them until they are replaced.

**Tests.** `ViewDependencyTest.aGrantBesideAParentsReplacementOpensOnlyTheNewQuery`. `RandomDdlTest` identified a view by its own text, which a dependant keeps; it now compares the ancestors too.

**Cost.** If such a replacement fails, the view needs another `GRANT`.

**A regression.** So the upgrade removed a grant that release 4 had served since such a failure. In DDL from before feature level 5, the grant now takes effect when the replacement fails. Until `snaproll upgrade` the new nodes refuse such a change, because a replay cannot tell theirs from release 4's. Test: `SharedTableGrantTest.grantOfRelease4BesideAReplacementOpensTheQueryThatRemains`.
