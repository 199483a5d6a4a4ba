# A view kept a failed, rejected or former definition of its parent

**Found by** an independent tester of release 4.

**Symptom.** `SUM(cents) FROM revenue` was 501,000, and the view of that query 500,700, at one snapshot. `verify` passed, and `rebuild` kept it. There were three ways: the parent's first backfill failed; a new view read a replacement that then failed; or the parent was replaced while the child had a pending replacement without it, which then failed. After `DROP NOT NULL`, an orphan also counted NULLs.

**Cause.** A plan contains a copy of each parent. Only the replacements of one change switched and failed together, and nothing compared a copy with the view that had the name.

**Fix.** `ViewLineages` has the rule: each copy, at any depth, has the query of its lineage's named view.

- New DDL that could break it in any outcome is refused by name.
- A named view that breaks it is [refused](view-defects.md), and listed as `failed`.
- From feature level 5, a change stores each view's ancestors. A backfill fails with that of an ancestor, and a replacement waits for its ancestors, so an orphan never displaces a correct view. `REFRESH` takes the present parents.

A child that was ready before its parent failed is not dropped: a view that has answered would become unready, which the shards never had to handle. It keeps its text and grant, and is refused.

**Tests.** `ViewDependencyTest`, `DamagedSchemaTest`, `ViewDefectReadTest`, `RandomDdlTest`.

**Cost.** A parent's new definition and a new view on it need two changes. A stored change has the field `dependencies`.
