# Types that gave other values than in PostgreSQL

The manual listed three quotients that differed from PostgreSQL's: by `NULLIF(n, 0.0)` in a `CHECK`, of the sum of a `USING` column of two integer types, and of `FLOOR` of an integer.
Independent testers showed each, and saw trailing spaces differ for `NULLIF(varchar, char)` and `char = 'a '::varchar`. `LIKE` of a `CHAR(n)` ignored the padding that PostgreSQL sees.

## Cause

The result types are DuckDB's, and nothing compared them with PostgreSQL's. `verify` translates the same typed formula, so it agreed.

## Options

| option | result |
| --- | --- |
| Change the types from DDL version 4 | A plan has its parents' expressions, and compiles them under its own version, so a child and its parent could disagree. Floats do not exist in the engine. Not built. |
| Cast a `USING` column to the wider type | By reading, the cast hides a key from the proofs of uniqueness and isolation, so common joins of an `INTEGER` id would be refused. Not built. |
| Refuse every operation whose type differs | It refuses `FLOOR(cents / 100)` and those joins, whose values are right. |
| **Infer PostgreSQL's types beside ours, and refuse where a value depends on the difference** | Chosen: `PostgresTypes`. It changes no stored meaning, and needs no feature level. |

`PostgresTypesTest` compares the inference with `pg_typeof` for each operator and function over all pairs of 19 operands. Its first run found one wrong guess: PostgreSQL folds both signs of `-(-2147483648)`.
`ViewDifferenceTest` draws views from a grammar, and compares those that are accepted with PostgreSQL over seven states of two tables.

## Cost

The refused forms need a cast or `rtrim`. A new view is bound once more. `FLOOR` of a `BIGINT` quotient stays exact beyond 53 bits, where PostgreSQL's float is not.
