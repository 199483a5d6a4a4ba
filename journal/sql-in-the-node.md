# SQL beyond a tile runs in the node

## The problem

Every statement other than a tile was planned by [the engine](sql-engine.md), exported, written as text and parsed by one PostgreSQL process. A seller's week-over-week
statement ran 955 times a second beside 52,658 tiles, six analysts' statements took 0.85 to 8.1 s on 4.75 million groups, and a first page of 200 rows waited for the last row.
The targets were 20,000 a second, and 1 s each, with PostgreSQL's results.

A profile of the node during one statement had 31% in writing the export's spill file, 28% in reading it back, and only 14% in the text file. PostgreSQL then used 1.6 to 2 times the node's
processor time. A seller's statement cost 8 to 14 ms in the node and 2 ms in the engine, almost all of it analysis that was repeated for each execution.

**Roofline.** 4 cores for 1 s are 820 ns for each of 4.9 million groups, but any serial step may take only about 100 ns. 20,000 statements a second on 4 cores are 200 µs each, of which a tile's path takes 40 to 50.

## Options

| design | evidence | verdict |
| --- | --- | --- |
| A binary file or a pipe, and parallel workers | Their bound is PostgreSQL on its own table, in memory, with 512 MB of `work_mem`. The six statements took 7.9, 9.1, 5.2, 1.0, 8.0 and 1.6 s; with 3 workers 6.4, 8.4, 4.9, 0.3, 7.4 and 1.6 s (one run, load average 400) | Five miss the target with no transfer at all. Not built |
| More pushdown into the typed plan | Conditions on measures would help one of the six. Windows, distinct counts, percentiles and a self-join would each need a shape of their own | Not built |
| An embedded DuckDB | 0.02 to 0.23 s on its own table, but 13 of 30 expressions [differ](sql-engine.md#options) from PostgreSQL | Not built |
| Operators in the node, with a parser and types of our own | The first evaluator did that, and typed `ROUND(7)` and `varchar` wrongly | Not built |
| **Operators in the node, over the tree that PostgreSQL has analyzed** | Below | Chosen |

## The design

The engine still parses each statement, once. Its tree has every name, type, cast and function resolved, so `sql.bind` infers nothing: it knows a node or refuses it. `sql.execute` then works on whole columns of longs.
**The node either has PostgreSQL's value or throws, and then the engine runs the statement.** So an overflow, a division by zero, a year beyond 9999 or a full heap need no code that imitates PostgreSQL's.

- **The analysis is kept.** Pushdown and the check of units depend on constants, as in `$1 IS NULL OR ...` and `currency = $2`. A plan has a guard for each such constant. The others are evaluated anew,
  once the check of units has passed without knowing them.
- **Literals become parameters** where they select a shard value or a time, since many clients send no parameters.
- **A large view is read shard by shard.** Whatever groups or partitions by the shard column runs on each shard's 76,000 rows, in parallel; aggregates, `DISTINCT` and a top N run there in part.
  The same parts serve a first page.
- **A function of one column is computed once for each distinct value**, so `to_char` and `date_trunc` need no fast code of their own.
- `percentile_disc` takes its index from a floating-point product (0.07 × 100 gives row 8), so one class of `sql` now has doubles.

## Results

One node on 4 cores with `-Xmx8g`, 4,887,269 groups, and the statements of `bin/bench-sql`; the seller's has 32 connections of pgbench on 4 other cores. A separate generator and driver made the same kind of data, and read the processor times. The earlier review kept no SQL, so these are new statements of the same kinds.
**Other work kept the load average of the 32 cores at 200 to 490**, and the old path took 1.4 to 7 times as long as in that review. Old and new ran alternately, three times, each after a restart. All six results had the same hash in both, and in PostgreSQL on its own table.

| statement | old, s | new, first run, s | new, next two runs, s | old CPU s: node + engine, first round | new CPU s |
| --- | --- | --- | --- | --- | --- |
| Top 10 sellers per month | 19.0, 16.8, 16.3 | 2.7, 6.7, 5.5 | 1.12 to 1.85 | 14.7 + 11.8 | 1.6 to 2.6 |
| Distinct sellers per month | 16.4, 13.4, 13.5 | 0.78, 1.00, 1.42 | 0.52 to 1.07 | 7.3 + 11.4 | 0.8 to 1.4 |
| Median and p99 | 11.6, 11.9, 11.8 | 0.72, 1.37, 1.08 | 0.78 to 1.07 | 4.9 + 8.0 | 1.1 to 1.5 |
| Refunds over 20% | 8.5, 8.4, 8.6 | 1.57, 2.02, 1.81 | 0.69 to 2.00 | 5.1 + 4.2 | 1.4 to 3.2 |
| 7-day moving sum | 16.0, 13.9, 13.9 | 1.41, 1.72, 1.05 | 0.78 to 1.51 | 5.8 + 11.6 | 1.4 to 2.5 |
| Growth, a self-join | 5.7, 5.0, 5.1 | 0.60, 0.94, 0.61 | 0.39 to 0.56 | 2.9 + 3.3 | 0.6 to 0.7 |
| A portal's first 200 rows | 10.5, 12.8, 11.0 | 0.08, 0.11, 0.11 | 0.012 to 0.029 | | |
| `LIMIT 200` | 0.48, 0.49, 0.51 | 0.03, 0.08, 0.06 | 0.016 to 0.018 | | |

| week over week, a second | old | new, first 8 s | new, next 8 s |
| --- | --- | --- | --- |
| Prepared | 147, 137, 158 | 14,286, 5,410, 5,071 | 25,196, 20,570, 19,492 |
| With literals | 268, 295, 255 | 10,911, 4,753, 8,129 | 18,128, 14,787, 21,290 |

The first runs include the JIT compiler, and the JVM that archives classes after a start. Once warm, at a load average of 105 to 113, five runs took 0.74 to 0.94, 0.43 to 0.53, 0.64 to 0.72, **0.69 to 1.30**, 0.60 to 0.76 and 0.33 to 0.43 s.
The seller's statement ran 27,200 to 29,500 times a second at 120 µs, and 23,200 to 24,300 with literals; a tile ran 83,300 times. No run had a quiet machine.

Each change by itself, from a build with switches, one or two runs at a load average of 140 to 185:

| without | result |
| --- | --- |
| Reading shard by shard | 4.4, 2.8, 3.2, 3.5, 3.7 and 1.6 s, against medians of 1.3, 0.8, 0.8, 1.6, 0.95 and 0.54 s |
| The kept analysis | 130 to 400 prepared statements a second, against 12,700 to 19,300 |
| Parameters for literals | 89 to 343 statements with literals a second, against 14,800 to 21,300 in the table above |

**What is left.** The refunds' statement spends 37% in `BigDecimal` division, one object for each row. All spend 16 to 22% in sorting each shard's export, which only keeps the order of ties the same on every replica.
A ranking over all shards is serial, 20% of the first statement. A third of the seller's statement is its operators, 15% building its query, and 20% the socket.

## What failed

- I took the text file for the cost. The spill file before it cost four times as much.
- Equal untyped literals first shared one parameter, which took the type of its first use: a `date` dropped the time that a `timestamp` beside it needed. An independent test found the wrong count.
- I judged an error on a later page to be too rare to handle, and `upper('José')` reached it. The engine now answers that shard alone, which is why a statement with `LIMIT` is not paged.
- Tests of pushdown use U+0000 to see whether a row was read. The node could read such text, which would have left them asserting nothing, so it refuses it as the engine does.

`NodePlanTest` compares random statements with PostgreSQL, whole and shard by shard, each with three sets of parameters, and fails if a fifth of them reach the engine. Two seeds, 2,480 statements, had no difference.
