# The engine for SQL other than tiles

## The problem

The hand-written evaluator refused subqueries, joins, windows and most functions, and stopped at a million groups. Catalog queries were matched
by template, so SQLAlchemy, asyncpg and Superset failed. It also still differed from PostgreSQL: it took `'1.0'::int`, and typed `ROUND(7)` and
`varchar` otherwise. Results must equal PostgreSQL's, so the question was which existing engine needs the least correction.

## Options

One JVM with `-Xmx512m` ran the same statements through JDBC, once, on a busy machine. DuckDB had `integer_division` and one thread; Calcite had
its Babel parser and PostgreSQL function library. The 30 expressions were chosen where dialects tend to differ, so they are no random sample.

| | DuckDB 1.5.6 | Calcite 1.42 | PostgreSQL 18 |
| --- | --- | --- | --- |
| Same text or error as PostgreSQL; refused; different | 14; 3; 13 | 10; 7; 13 | |
| Same JDBC type; same column name | 13; 1 | 14; 2 | |
| `SUM(m) / 3`, `m` a `DECIMAL(12,2)` | 10.253333333333334, a double | 10.25333333333333 | 10.2533333333333333 |
| 92233720368547758070 / 7 | 1.3176245766935394E19 | Refused | 13176245766935394010 |
| 2147483647 + 4 | Error | -2147483645 | Error |
| First statement | 0.5 s | 2.3 s | 0.4 s, after 1.0 s of `initdb` |
| A CTE, join and window on 3 rows, median of 50 | 1.7 ms | 65 ms | 0.6 ms |
| 10 million groups | 3.9 s with 128 MB | Failed | 15 s with the default `work_mem` |
| Cancelling a cross join | 1 ms | Still running after 10 s | 7 ms |
| A crash (not tested) | In the node, unless we build a child process | In the node's heap | In a child process |

Two of DuckDB's 13 differences include the driver's text of a timestamp. The rest would need a binder of our own that types every expression as PostgreSQL
does, an exact division with a scale for each value, `to_char`, and a `pg_catalog`: the evaluator again, larger. PGlite on a WebAssembly runtime would
have had the best sandbox, but its Maven artifact did not resolve, so it was not measured.

The choice is PostgreSQL itself. It is 4 times slower than DuckDB on a large aggregate, needs native binaries, and cannot hold U+0000 in text.
An installed build comes first. So that a fresh clone works, Linux x86-64 has a 15 MB bundle that Zonky publishes on Maven Central, a third party's packaging.

## How rows reach it

`postgres_fdw` back to the node would stream, but it sends any built-in function to the remote side and does not check conditions again. So each view is
a `file_fdw` table, whose file exists for one statement. The node parses none of the SQL:

- Conditions go to the shards [where the statement proves that safe](sql-pushdown-from-explain.md), and PostgreSQL checks all again.
- `debug_print_parse` gives the resolved tree, from which the node learns the columns, whether sums suffice, and where amounts meet. The plan was
  the first idea for this, but it does not map a subquery's column names to its outputs. The tree's format fixes the major version.

A dimension that only `WHERE` reads is summed over too: the file holds one value that satisfies its conditions.

The [check of units](sql-mixed-units.md) guards against mistakes, and is no security boundary.

## Speed

docs/sql.md has one run of `bin/bench-sql` on a busy machine. The first statement took 1.3 s with an installed PostgreSQL, and 4.3 s when the bundle had to
be extracted. Statements that the shards can sum cost little more on 2 million groups than on 2,000. The others pay for the file: `COUNT(*)` takes 0.65 s for
a million groups, against 0.09 to 0.24 s in the old evaluator on another day, and a `LIMIT` without an order waits for every row to be written.
A small statement that is no tile, such as one with `HAVING`, used to run on the event loop and now takes about 20 ms. None of these was profiled.
Not tried: a pipe in place of the file, a count of groups in the shards, and keeping a statement's analysis between executions.

`initdb` refuses a user id that has no entry in `/etc/passwd`, which a run under an arbitrary id showed.
