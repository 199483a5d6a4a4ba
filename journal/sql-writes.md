# Writes on the PostgreSQL port

## The problem

Clients wrap `INSERT` and DDL in transactions, and the lake has none: it has atomic requests of events, and atomic schema changes.

## Options

| design | why not, or why |
| --- | --- |
| Commit each statement | `ROLLBACK` would do nothing, silently, and `executemany` would make a commit for each row |
| Refuse writes after `BEGIN` | psycopg, SQLAlchemy and `postgres_fdw` always send it |
| Show a transaction its own writes | Views would have to be maintained for each open transaction |
| **Keep the writes until `COMMIT`, and refuse to read a view meanwhile** | One request is atomic, and no answer lacks a row that its session has written |

The rows are kept as JSON lines and pass the parser of HTTP, once for the statement's error and once at the commit, when the schema may have changed. That parses twice, and needs no second set of checks. It was not timed; `load` remains the way for files.

## What real clients showed

- asyncpg sends `MOVE` for a portal of the protocol, and `CopyData` beyond the limit of a message, so the decoder splits those.
- psycopg chooses the binary format at `FETCH`, after the engine has written text for `DECLARE`. The first `FETCH` runs the query again.
- pandas and SQLAlchemy look for a table in `pg_catalog` before they insert, so an admin's and a writer's engine has empty tables.
- PgBouncer 1.18 in transaction mode worked in one run by hand. Npgsql, ODBC and Metabase were not run; only statements in their forms were.
