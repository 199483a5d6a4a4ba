# A renamed column loaded as NULL

An independent model tester of `load` found that the partition `Sales%20Channel=web` loaded as NULL despite `--rename`, and that `--skip-rows-without` an absent column skipped every row.

## Cause

A partition's name was not decoded, and nothing checked that an option's column had a source.

## Fix

The name is decoded. A file is refused if it has no source for such a column. JSON writers omit NULL fields, so `FileChecks` reads ahead through all files until it meets the field.
An absent JSON field is refused for `--rename` only if `--skip-unknown` dropped another one: otherwise NULL is the only reading, and a daily file without refunds must load.
An unknown partition column is refused if a column of the table has no source; a `dt=` directory above complete rows still loads.

Test: `AmbiguousFileTest.decodesThePartitionName`, `refusesOptionsThatNameAnAbsentColumn`, `refusesARenameOfAnAbsentJsonField` and `refusesAnUnknownPartitionColumn`.

## Cost

A data set with an unknown partition column that also omits a nullable column needs `--skip`.
