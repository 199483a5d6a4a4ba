# Expressions, time zones and event parsing

All timings are thread CPU time on one core of a shared 32-core AMD EPYC machine, JDK 25, while other builds ran.

## The problem

`verify` recomputes each view with DuckDB from the view's own SELECT. So for every accepted row, snaproll must give DuckDB's
result, and DuckDB must raise no error: one committed row that overflows in DuckDB would make a snapshot unverifiable for ever.

## Types

Computing everything in 64 bits is simplest, but DuckDB 1.5.6 types `smallint + 1` as SMALLINT and `DECIMAL(18,4) * DECIMAL(18,4)`
as DECIMAL(18,8), and raises an error beyond those ranges. `TypeRules` therefore implements DuckDB's result types, derived from
`DESCRIBE` on about 60 expressions, and ingestion refuses a row that leaves them. Two surprises: an integer literal narrows to the
other operand's type, and in `COALESCE` the order matters (`COALESCE(1, s)` is SMALLINT, `COALESCE(1, 2, s)` is INTEGER).

AND, OR and COALESCE evaluate every operand. That can refuse a row which short-circuit evaluation would accept, but it does not
depend on the order that DuckDB chooses at run time.

`ViewDifferentialTest` compares dimension types, groups and sums of random views over 200 rows of NULLs, extremes and zone
transitions. Seeds 2 to 7, 2,000 views each:

| DuckDB settings | different results | errors on accepted rows |
| --- | --- | --- |
| defaults | 0 | 1 |
| `disabled_optimizers = 'expression_rewriter'` | 0 | 0 |

The wrong guess was that DuckDB evaluates arithmetic as written. It moves the constants of an integer sum or product to the front:
`-2 * i * -2147483648` becomes `(-2 * -2147483648) * i`, which overflows even when `i` is 0. It also simplifies first
(`b * (b * 2 + 0) * 3` becomes `6 * b * b`), so imitating it would mean copying a set of rules that changes with each release.
The recompute turns the rewriter off instead (`View.DUCKDB_SETTINGS_SQL`).

The evaluator is a tree of closures that passes values through one reusable register. The marketplace revenue view takes 83 to
121 ns a row and allocates nothing, about 1% of a core at 87,000 rows/s, so bytecode generation was not tried.

## Parsing SQL

JSqlParser accepts many dialects, and a clause that the compiler did not look at would be ignored silently. Instead of testing
each getter, the compiler prints the parts that it implements and refuses the node if JSqlParser prints anything else. Cases that
needed more than that:

- `'a\''b'` parses as the string `a\` with an alias, so `SqlScript` refuses a backslash before a quote. It also refuses `//`, which
  is integer division in DuckDB and a comment in other dialects.
- `a BETWEEN 1 AND 2 = b` parses with `2 = b` as the upper bound, so a predicate inside a predicate needs parentheses.
- A bare `hour` in GROUP BY parses as a date unit, not a name.
- The arguments of `SUM((x))` are the parenthesized list itself. The differential test found this one.

## Time zones

The lake stores each zone's transitions and yearly rules. `ZoneOffsets` expands the rules for one 400-year Gregorian cycle and
uses binary search, which allocates nothing for any year.

Offsets of all 604 JDK zones (tzdata 2026a) were compared with DuckDB's every 35 days from 1843 to 2065. 586 agree everywhere. Ten
legacy names (`EST5EDT`, `SystemV/*` and the like) differ before 1970. Eight differ from late 2026 on: Casablanca, El_Aaiun,
Edmonton, Inuvik, Vancouver, Yellowknife, Canada/Mountain and Canada/Pacific. So two current releases already disagree, which is the
reason to store the rules. In those zones `verify` at first reported the disagreement as differing groups. It now shadows DuckDB's
`timezone` function with a macro built from the stored rules, and `init` warns about such a zone.

## Event parsing

These figures precede the scanner of [the write path](write-path.md). Marketplace orders, including CHECK and view evaluation; the range of six timed runs in two JVMs:

| body | rows a request | million rows/s | bytes allocated a row |
| --- | --- | --- | --- |
| JSON Lines, 170 bytes a row | 1,000 | 0.55 to 0.81 | 222 |
| JSON Lines | 100 | 0.64 to 0.66 | 399 |
| JSON Lines, `_table` first | 1,000 | 0.51 to 0.73 | 286 |
| JSON Lines, `_table` last | 1,000 | 0.51 to 0.68 | 1,158 |
| CSV, 65 bytes a row | 1,000 | 1.64 to 2.11 | 255 |

87,000 events/s thus takes 11 to 17% of a core. One-row requests ran at 0.18 million/s on a pre-touched 512 MiB heap, and at only
0.01 million/s on a default heap that was still growing; each request allocates 17 KB, mostly buffers.

Both formats read through one strict UTF-8 decoder, so invalid bytes get the same error with the right line. Jackson's byte parser
was not measured. FastCSV's callbacks tell a quoted empty field from an unquoted one and hand over characters without a String.

A profile gave 14% of the samples to the list iterator over a table's checks. An array instead measured 0.66 to 0.90 million
rows/s against 0.61 to 0.95 (nine timings each, three JVMs of each version alternating), which is within the noise, so the list stayed.

## Rounding, division and one parser

Views needed `ROUND`, division, `FILTER`, `LIKE` and more. The recursive-descent parser of queries now reads DDL too, so JSqlParser, its printed-form
checks and the regular expressions for `ALTER` are gone. There are still two compilers: stored views have DuckDB's types in 64 bits and allocate
nothing, while a tile's select list has PostgreSQL's types and unbounded numbers.

| question | options | choice |
| --- | --- | --- |
| A zero divisor | Refuse the event, as PostgreSQL would; NULL | NULL: a valid order must not stop a Kafka partition or a backfill |
| A decimal quotient | PostgreSQL's scale for each value; a default scale; require `ROUND` | `ROUND` or `TRUNC`, unless a constant divisor makes it exact. A sum has one scale, and a default would round silently |
| `UPPER` | The JDK's tables; ASCII; fixed blocks | Fixed blocks, whose pairs Unicode never changes |
| A zone column | Add zones as events name them; copy all | All, compressed to under 150 KB, since a row's outcome may not depend on a node's JDK |
| `verify` | The SQL as written; a translation | As written where DuckDB agrees, which also checks our parser. DuckDB divides decimals as doubles, so other views are translated to 128-bit integers |

Stored DDL must keep parsing. Of 2,655 statements with each of JSqlParser's keywords as a name, and with odd spellings, release 1 accepts 1,975. The new
parser refused three of those (`1.5AND b` twice, and `CONSTRAINT` without a name), and was changed to accept them.

## Why three compilers remain

The aim was one. They share the parser where they read text, but not their rules:

| compiler | input | rules |
| --- | --- | --- |
| `schema.ExpressionCompiler` | A view or a `CHECK` | Unscaled 64-bit values, an overflow as data, a division by 0 as NULL. Stored DDL fixes them for good. |
| `sql.ExpressionCompiler` | The constants and arithmetic of a tile | PostgreSQL's, without the engine, so that a tile needs no child process |
| `sql.bind.ScalarBinder` | The engine's analyzed tree | PostgreSQL's, with types that the engine has resolved |

The second could give way to the third, but then a tile with arithmetic would need the engine. That was not tried. The first cannot, because its results are part of the lake's format.
The separate rules have a cost: differential tests found that a view's `NULLIF` of an integer and a decimal kept the integer type, which new views now refuse.
