# A failed replacement took the name of a correct view

**Found by** an independent tester, after a design review had predicted it.

**Symptom.** In a lake of under 20,000 events, `REFRESH`, a replacement or `rebuild` of a join of many to many exited with 0, and the view then answered `view_failed`.

**Cause.** Only the key buckets confirmed a backfill. They have merged its last step before any operator bucket sees it, so the switch could commit before the join's failure was reported.

**Fix.** `BackfillReports` makes the reports of both kinds of bucket. A confirmation names the view's stages, and from feature level 5 the log waits for all their buckets. An operator bucket confirms no view that has failed or is restating,
and reports a failure itself, also of a replacement that is ready and waits for the others of its change. The stage count is in the report, not in the change, so a backfill that spans the upgrade gets the rule too.

At level 4 the log counts only the key buckets, as release 4 does. There, such a scan has several steps and a last one without rows, key buckets do not confirm a view with a reported failure, and `rebuild` fails if a new view has. That narrows the race and does not close it, so new DDL that needs such a replacement is refused at level 4, as is a `rebuild`. The race remains for one that a node of release 4 accepts.

**Tests.** `BackfillConfirmationTest`, `BackfillLimitScenarioTest`, `JoinRecoveryTest`, and `ViewDependencyTest` for the refusal.

**Cost.** One more proposal for each operator bucket of a new view, and a field in `report_backfill`. Until `snaproll upgrade`, such a view can only be dropped and created again.
