# A CSV row of blank fields exhausted the heap

An independent model tester of limits sent 195 KB of gzip with one row of 100 million fields of one space. The node exited with `OutOfMemoryError`.

## Cause

`CsvRowReader` recorded every leading blank field, until the row proved not to be blank.

## Fix

It records at most one more than the header has, which is enough to refuse the row.

Test: `BlankFieldsTest`.
