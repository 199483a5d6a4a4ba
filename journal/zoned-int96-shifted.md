# `--time-zone` shifted INT96 timestamps that had a zone

An independent model tester of `load` saw it in a file of fastparquet.

## Cause

INT96 does not say whether it is in UTC, and only Spark's and Arrow's footers were recognized.

## Fix

A column that pandas' metadata marks as `datetimetz` is in UTC.

Test: `ChunkReaderTest.shiftsNoInt96TimestampThatPandasMarksAsZoned`. pyarrow wrote its file, with model-written metadata; fastparquet itself was not available.
