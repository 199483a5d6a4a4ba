# Exact conversions in `load` and SQL

## The problem

`verify` starts from the lake, so it confirms any value that was changed before the commit. Release 1 tested `load` with files that DuckDB
wrote and DuckDB read, and SQL against DuckDB with numbers normalized and without division. Neither test could see a difference from the real source.

## Parquet

| option | result |
| --- | --- |
| Keep DuckDB, and refuse the types that it changes | It reads decimals of over 38 digits as doubles, and cuts INT96 and UTC nanoseconds before a check can see them. Refusing those types refuses the default files of Spark and pandas. Not built. |
| Hardwood's column readers, which give the stored bits | Chosen. The lake already uses the library; only Brotli needed a new dependency. |

A float has no text that is right for every column. The shortest spelling turns the `FLOAT` 123456792 into 123456790, and the exact one
refuses 19.99. So `load` now asks the node for the column types. A float means itself if the column holds it, and otherwise the only value
of the column that converts to it.

Partition values are written into each row by the client. Sending them as request parameters would have needed less code, but they must
also be in the hash that identifies a load: two partitions can hold identical files.

In a tab-separated file, `"Big` on one line and `24"` on the next are a valid quoted field. Treating quotes as text would change the files of
spreadsheets, so a record is refused only if both readings give whole rows. Commas are exempt: RFC 4180 defines their quotes, and a
refusal would leave no way to send such a value.

`LoadedValuesTest` loads about 200 files that pyarrow wrote, over its types, encodings, codecs and page versions, and compares the lake with what pyarrow reads.

## SQL

Beyond the three reported statements, reading PostgreSQL's rules and then comparing with PostgreSQL 18 gave these differences:

- Integer arithmetic, `CASE`, `COALESCE` and `NULLIF` always gave `bigint`.
- A quotient had 16 decimal places, not 16 significant digits, so 0.0001 / 3 lost digits. A remainder had another scale.
- `-2147483648` was a `bigint`, and `+'9'` is a float in PostgreSQL (now refused).
- In `day IN ('2027-01-26 06:00', ship_time)` the literal is a date in PostgreSQL, and was a timestamp.
- `ORDER BY seller_id` chose an alias `"Seller_Id"` over the column.
- `ILIKE` lowercased a final sigma by its context, and a timestamp's fraction kept trailing zeros.

After the fixes, 30,000 random statements gave the same names, types and text wherever both servers answered. In some, only one
reported an overflow or a division by zero; in those that were read, PostgreSQL had folded a constant before any row. Two differences remain
by choice: `ROUND` of an integer stays exact instead of becoming a float, and `varchar` is reported as `text`.
