# `--where` missed a padded `CHAR(n)` value

An independent model tester of the operator's tools passed `erase` and `diff` a value with the trailing spaces that its writer had sent. They matched nothing and exited with 0.

## Cause

Ingest removes the padding, and `--where` kept it.

## Fix

`RowOptions` removes it too.

Test: `ArgumentValuesTest.ignoresTrailingSpacesOnlyInCharColumns`.
