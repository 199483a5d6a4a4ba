# `CASE 'US  ' WHEN code` matched a `CHAR`

An independent tester got 1,000 from a view where PostgreSQL gives 0. PostgreSQL makes the literal subject of a simple `CASE` a `text`, which keeps its spaces. The parser expands it to `'US  ' = code`, which trims them.

`PostgresTypes` now refuses that form in new DDL, and `verify` names a stored view that has it.

Test: `ViewExpressionTest.refusesAPaddedLiteralAsTheSubjectOfACaseOverChar`. Stored views keep their values.
