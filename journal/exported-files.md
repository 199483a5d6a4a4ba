# Files as exporters write them

## Problem

No real order export loaded. Some differences have one meaning (`t`, `10:15:00 -0500`, a JSON integer in quotes); others have several that no file shows
(a zone, `05/01`, `\N`, dollars or cents).

## Options

| option | result |
| --- | --- |
| Widen `ValueText` | It also parses filters, DDL and SQL, which must agree with PostgreSQL, and it is the fast path. |
| Send the options to the node | Every option becomes part of the HTTP API, and a rerun with other options would hash to the same position. |
| Detect the order or the unit from the values | The first 40,000 rows commit before the row that contradicts the guess. |
| Chosen: the node rewrites a spelling after the strict parser has declined it; `load` applies the options and sends CSV | Clean input pays one flag test for each value. A file without options is still sent as it is. |

The first three were rejected by reasoning. The rewriting path also replaced the splicing of partition values into text rows.

## What the real writers showed

pandas 2.3, polars 1.44, pyarrow 25, DuckDB 1.5, Spark 4.1 and PostgreSQL 18 wrote the fixtures. Those of BigQuery, ClickHouse, Shopify and Stripe are
model-written from descriptions of the formats.

- pandas' JSON prints 12345678.9 as `12345678.9000000004`. It stays refused, since taking the nearest cent is rounding, and the fixtures use a smaller amount.
- PostgreSQL's text format with a header was read as plain tab-separated text, so `\t` stayed two characters. Such a field is now refused without `--dialect`.
- Spark doubles a backslash only within quotes. With a header and no escaped quote, its file is valid RFC 4180, and needs `--dialect spark` without any error saying so.

Of 121 rewritings of three samples, three gave another result without a message. A row of totals was loaded into a table with few `NOT NULL` columns, and is now
refused. In the other two, a text field of `""` or of one space is that text and not NULL, which stays.

## Cost

The new checks first made clean CSV 0 to 8% slower, alternately in one JVM on a busy machine. Behind one branch, a row takes 426, 433, 524 and 734 ns
against 430, 419, 535 and 748 before.
