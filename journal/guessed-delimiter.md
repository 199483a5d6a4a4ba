# `--columns` guessed the delimiter

An independent model tester of `load` found that `mug;12,50` loaded as the key `mug;12`.

## Cause

The first delimiter that fitted the first row was taken.

## Fix

If several fit, exactly one must fit all rows of the first 32 KiB. Otherwise the file needs a header.

Test: `AmbiguousFileTest.selectsADelimiterOnlyIfNoOtherFits`.
