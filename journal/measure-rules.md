# Measures that are not sums

## Problem

Shards add accumulators, and so did everything behind them: `group_by`, totals, ranking bounds, partial results, exports and SQL's pushdown of `SUM`.
With `MAX`, `AVG` and `COUNT(DISTINCT)` in views, each of them would give a wrong answer without a warning. "Buyers in the last 30 days" is also a real tile, so refusing
every coarser distinct count was not enough. And an expression over a join can overflow after its events are committed.

## Decision

Shards still only add. Each measure has a rule, which the read applies.

| rule | stored in a cell | a coarser row |
| --- | --- | --- |
| Sum | The sum | Adds; uses totals and ranking bounds |
| Average | The sum and the count | Adds both, and divides when it formats or compares; uses totals |
| Minimum, maximum | The value and a count of 0 or 1 | Reads whole cells, and keeps the extreme |
| Distinct count | The count, and corrections (below) | Adds over one range of times |
| None | The value | Refused |

`measures=` selects measures, so one inexact measure does not make the others unreadable. Omitting such a measure silently would change the columns with the grouping,
and NULL would look like a value. The selection also lets the sums of a view with a maximum use its totals.

In SQL a view is a relation. Only an aggregate that is its measure's rule is pushed down; `SUM(max_cents)` goes to the engine with every group.

## An exact distinct count over a range

| option | exact | cost |
| --- | --- | --- |
| Add the days | No | |
| A sketch in each cell | No, and a deletion needs a rebuild | |
| A set of values in each cell | Yes | Every serving node holds each (seller, day, buyer), and a tile takes time in proportion to its buyers |
| One view for each window | For those windows only | A view each |
| **Subtract each repetition at (day, previous day)** | Yes | A hidden dimension; at most d(d - 1)/2 more cells for a seller with d days, and never more than its repetitions |

A value is in the range [a, b] once for each of its days there, and each of those but the first has a previous day of at least a. So the count is the sum of the days' counts,
less the repetitions with a day in [a, b] and a previous day of at least a. These are sums, so undo logs, checkpoints and the exchange between nodes needed no change.
It works for one ordered dimension only: a list of days, or several sellers, is refused. Only the last option was built.

With `bin/bench-rollup normalized`, in which the most read seller has all 400 previous days, the count over 30 days takes 29 to 44 µs, and the 30 daily counts 6 to 7 µs.
Most of the former is the filter over the seller's 400 series.

## Errors

The first idea was to check the error accumulator of each result row. It is wrong: a ranking skips series by their bounds, and a failed row adds 0, so the group that
might be the first is never read. Checking the totals first would have cost every ranking a read of 64 more tables.

Instead each table counts its failed rows, and the view-wide errors, in ordinary cells at times before year 1 (`ErrorCounts`). Every snapshot, checkpoint and total therefore has them.
A read compares the start time of the table's first page with a constant, and scans the error accumulator of the cells that it covers only if the count is not 0. Rankings, limits,
caches and exports did not change. Slices have no such cells: an error removes them, and none is built until it is gone.

| measurement, in concurrent processes at a load average of 60 to 140 | before | after |
| --- | --- | --- |
| `bin/bench-rollup tiles`, a view of sums, µs a single tile, 6 rounds each | 7.6 to 10.0 | 6.1 to 10.5 |
| A 30-day series of revenue, as a view of one table and as a join, µs, 3 rounds | 5.3 to 5.9 | 6.4 to 6.6 |

In the second row the tiles of unchanged views were also 1 to 22% slower in the second process, so the noise hides the cost of the fifth accumulator, if it has one.

## What the model test found

A partitioned export of a view without `GROUP BY` had the empty view's row once for each partition. Over `POST /v1/sql`, an overflow first had the status of any other `22003`, 400.

## Grants of reference data

Only a token names the dimension that limits its seller, so the schema cannot know that a `GRANT` is useless. Requiring the dimension in every `GRANT` would have refused all existing schema files.
A new `GRANT` is therefore checked against `seller_id` and the shard columns of granted views, and `WITH ROWS BY` states another. A wrong guess costs a refusal with its remedy, never access:
reads are still decided by the token and by the proof of isolation. Reading a view whole because it lacks the dimension was rejected, since totals by region would then be open to every seller.
