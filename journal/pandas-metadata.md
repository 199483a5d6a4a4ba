# pandas' index and periods were misread

An independent model tester of `load` found that a Parquet file's index 101, 102, 103 loaded as NULL, and its month 2027-01 as `684`.

## Cause

pandas stores evenly spaced indexes and the types of periods in the footer, which was ignored.

## Fix

`PandasMetadata` supplies the index, and refuses a range of another length than the file. A period is refused, since it has several spellings.

Test: `AmbiguousFileTest.loadsTheRangeIndexOfPandas` and `refusesThePeriodsOfPandas`.
