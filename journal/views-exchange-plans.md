# One ALTER TABLE gave two views each other's plans

**Found by** an independent tester of release 4.

**Symptom.** `ALTER TABLE orders ALTER amount_cents TYPE BIGINT, ALTER fee_cents TYPE BIGINT` returned 200. Then `revenue` answered 30 instead of 1,000, and `fees` the reverse.

**Cause.** Plans are stored by view id, and every node derives the ids by replaying the DDL. A change of a column also replaces a view whose plan reads it only for another view that shares an arrangement. Validation asked the plan as it was when the view was declared, and the replay asked the final one, which a later view had widened. So they replaced different views, in another order.

**Fix.** `ViewStatements.completePlans` gives the views their final plans wherever sharing ends, before any action reads them. `SchemaCompiler.validateDdl` then replays its own result, and refuses a change whose ids, names, texts or grants differ. The replay is unchanged, so this needs no feature level. Views that release 4 damaged are [detected and refused](view-defects.md).

**Tests.** `ViewDependencyTest.widensTwoColumnsAndGivesEachViewItsOwnPlan`, `DamagedSchemaTest.findsViewsWithEachOthersPlans`, `RandomDdlTest`.

**Cost.** One more replay for each accepted change.
