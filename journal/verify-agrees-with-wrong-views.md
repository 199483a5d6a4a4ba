# `verify` agreed with wrong views

Independent testers saw `verify` print and store OK after it had skipped a view, for a view on a failed replacement, and for a wrong subquery.

## Cause

- A view that was not ready at the snapshot was only logged.
- A child was recomputed from its own copy of its parents.
- An output without an alias made it run the binder's translation, silently.
- It had no relation for the total of an `AVG` under `HAVING`.

## Fix

`ViewAudit` binds each text again, under the present rules and over the named views of the snapshot. `ViewSelection` makes an omission of each view that is not ready, and of text that new DDL could not have.
Outputs are named by position, so only a subquery in `FROM` still needs aliases to run as text. A defect of the schema, such as an obsolete parent, is a difference. The log names each translated view, and the `OK` line counts them.
Success is stored only if the snapshot has every present view. The total under `HAVING` regroups the rows that join a passing group.

Test: `VerifyStoredViewTest` plants each wrong view on a real node; `RelationRecomputeTest.comparesTheTotalAverageOfTheGroupsThatPassHaving`.

## Cost

`verify` exits with 2 during the backfill of a new view; `--view` compares the others. A view with an overflowing row is still not compared.
