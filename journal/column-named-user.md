# A column named `user` read the engine's role

An independent tester declared a column `user` without quotes. A tile read the column, and any other `SELECT` the role `snaproll_reader`: 1,200 cents for 700.

## Cause

The DDL's reserved words were DuckDB's. PostgreSQL reads twelve words as values of the session; any other reserved word in place of a name is a syntax error.

## Fix

New DDL needs quotes for those twelve. A tile leaves them to the engine, which refuses one with `42702` if a view of the statement has a column of that name, or a view has that name.
Otherwise `user` is the caller, like `current_user`.

Test: `ViewDifferenceTest.noKeywordOfPostgresSilentlyHidesAColumn`, with the reserved words of `pg_get_keywords()`.

## Cost

A tile that names such a column without quotes must add them.
