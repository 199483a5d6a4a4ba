# Only a function converts a unit

**Problem.** The [unit check](sql-mixed-units.md) took a factor for a rate if it depended on the unit column, and tried four passes with different guesses. `SUM(gross * rate) - SUM(refund)` under `GROUP BY currency`
subtracted yen from US cents, because it has the form of a gross amount after a tax, minus refunds.

**What failed.** Successive patches: a `CASE` converts only if its results have different factors; factors of 0 and 1 only filter; a factor that would cause a refusal is retried as a tax; equal constant factors are compared
through CTEs. Each refused the reported statement, and left another spelling, such as a factor of -1, or a 0/1 column of a subquery. A joined tax and a joined rate have the same tree, so no rule can be right for both.

| option | result |
| --- | --- |
| More rules for factors | Undecidable, as above |
| `convert_unit`, and every other factor keeps the unit | Still answers the statement above |
| `convert_unit` and `scale_amount`; any other product can be added to nothing | Chosen. 32 of the 99 accepted statements of `SqlUnitsTest` now need one of the functions, or `FILTER` |
| Refuse every undeclared product | Would also refuse `cents / 100`, averages, and a product that is only shown |

A literal keeps the unit only within its own expression. The literal of a one-row `VALUES` or CTE is a joined rate in the most common spelling, so it needs a declaration.

**Proofs that were added**, for sums that have one currency: a finite list of units minus excluded ones; `LIKE` and `ILIKE` without wildcards; casts that are longer than the literal; `= 'USD' OR IS NULL` on a unit that
only an outer join makes NULL; and labels from which the unit can be parsed. `currency::char(3) = 'USD'` also selects `USDT`, and `name || ' ' || currency` is NULL or ambiguous for some names, so both stay refused.

**Test.** `SqlUnitsPropertyTest` generates statements, and runs each accepted one again on rescaled amounts. At first each currency had a prime, and every result had to grow by exactly one of them.
A longer run with another seed found a bug of the first version that 258 handwritten cases missed: after an outer join, a unit left a `CASE` branch with the constant parent that only this branch's test gave it.
Now only the units themselves leave a branch or a `FILTER`, without such links.

**Independent review.** Statements aimed at the check's premises, not at its rules, found five false ones, which the generator had shared:

| premise | counterexample | rule now |
| --- | --- | --- |
| In the `ELSE` of `currency <> x`, both are equal | `x` is a NULL parameter, or the unit is NULL | The engine evaluates `x`; neither side may be NULL |
| An expression without columns is constant | A window, `unnest`, a correlated CTE, the operand of a simple `CASE` | Those vary |
| The columns of a union that tell one amount's unit are equal, and a label is a unit | A branch without that amount; `'home'` for dollars in one union and for euros in another | Each column has a variable of its own, and a label is only a grouping key |
| `COALESCE(unit, x)` tells the unit, since amounts are NULL where it is | A nullable unit column; found by random statements whose currencies have digits of their own | With such a column, `x` must be constant or joined on the unit |
| Any function keeps its operand's unit | `cents / sign(cents)` passed as a ratio | Only casts and a list of linear functions do |

**Allow-lists.** The last of those fixes left `SUM(g / COALESCE(NULLIF(f, 0), 1))`, which adds cents where `f` is 0. The invariant says what unit a value has *wherever it holds an amount*. That suffices for a sum,
but a ratio and a product also depend on the rows where it holds none, and every rule had kept the unit by default.

| option | result |
| --- | --- |
| Recognize a constant in a divisor | Misses `ceil(f / 1e18)`, `f * 0 + 1`, `1 / f`, `variance(f)` and the default of `lag` |
| Refuse a constant beside an amount | Refuses `SUM(a) / GREATEST(SUM(b), 1)` within one currency |
| No ratio loses its unit | Refuses an average of shares |
| A second invariant, which only listed operations keep: the value is proportional to its unit | Chosen. Two proportional operands cancel, and any other quotient keeps the unit. All 299 earlier cases of `SqlUnitsTest` are unchanged |

Three more defaults were reversed. A product of two `CASE`s with `ELSE 1` had the unit of the first. A function without a numeric result could take several units, although `date_pli`, `float8_accum`,
the width of a box and the text of an interval add them. An expression was constant unless it had a known kind of varying node. `UnitOperations` and `QueryTree` now list what is allowed, so an omission is a refusal.

The test's primes could not judge a quotient that keeps its unit. It now rescales one currency at a time: at most one of them may change a result by other than a power of the scale.
Its generator also has the forms of each false premise. With the same 600 statements:

| check | accepted | of them mixed |
| --- | --- | --- |
| Before the review | 360 | 68, with all five premises |
| After its five fixes | 324 | 41, with the quotient above |
| With the allow-lists | not counted | 0, and 0 in 1,500 statements of another seed |

**Remains.** A wrong rate, and a literal that is meant as a rate, whose product is then added to unconverted amounts of the same original unit. A sum of undeclared products of one unit, whose rates lead to several currencies.
An amount that becomes a number of rows, as in `COUNT(*)` over `generate_series(1, cents)`. The proofs of equal units (`UnitEqualities`) are still separate rules, which only tests support.
