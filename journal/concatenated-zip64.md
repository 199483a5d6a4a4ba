# One of two zip64 archives was dropped

An independent model tester of `load` found that two zip64 archives of equal size in one file loaded 1,000 of 2,000 rows.

## Cause

The last locator has an absolute offset, which then names the first archive's end record.

## Fix

`ZipArchives` requires the locator to name the record that precedes it.

Test: `AmbiguousFileTest.refusesConcatenatedZip64Archives`.
