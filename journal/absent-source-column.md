# A renamed column loaded as NULL

An independent model tester of `load` found that the partition `Sales%20Channel=web` loaded as NULL despite `--rename`, and that `--skip-rows-without` an absent column skipped every row.

## Cause

A partition's name was not decoded, and nothing checked that an option's column had a source.

## Fix

The name is decoded. A CSV or Parquet file is refused if it has no source for such a column. JSON is not checked, because its writers omit NULL fields.

Test: `AmbiguousFileTest.decodesThePartitionName` and `refusesOptionsThatNameAnAbsentColumn`.
