# A renamed Spark file kept its doubled backslashes

A model review of exporters' files found that Spark's `"a,\\b"`, which means one backslash, loaded with two once the file had another name.

## Cause

Only the file's name showed its writer.

## Fix

`TextScan` asks for `--dialect` if a field that needs its quotes has a doubled backslash, and nothing in the file contradicts Spark's defaults: no doubled quote, and no single backslash within quotes.
An HTTP body declares RFC 4180 by its media type, and is not checked.

Test: `AmbiguousFileTest.refusesTheBackslashesOfARenamedSparkFile` and `loadsBackslashesThatSparkCannotHaveDoubled`.

## Cost

Such a file of another writer needs `--dialect csv`.
