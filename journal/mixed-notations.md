# A mapping hid mixed number notations

An independent model tester of `load` found that with `--minor-units`, `1.500` below `12,50` loaded as 150 cents, and that `--decimal-separator point` accepted `12,50`.

## Cause

`load` normalized the numbers before the node could compare them, and the node normalized what `load` had left.

## Fix

Both use `NumberNotations`, and a declared point refuses a decimal comma. A node sees only one chunk, so `FileChecks` compares the numbers of a whole text file before any is sent, and Parquet's strings are compared as they are read.

Test: `AmbiguousFileTest.refusesMixedNotationsInAScaledColumn`, `sendsNoChunkOfAFileWithMixedNotations`, `refusesMixedNotationsInParquetStrings` and `refusesADecimalCommaIfAPointIsDeclared`.

## Cost

Every text file is scanned once more, and one with a number such as `1.500` is parsed twice unless `--decimal-separator` is given.
A second parse added 1.5 s of CPU time, and 0.3 and 0.8 s of 5, to two loads of a million rows on a busy machine.
