# A half-written last row was loaded

An independent model tester of `load` appended through a block buffer. 123 was loaded for 123456, and the rerun reverted a correction.

**Cause.** The end of the file ended a row.

**Fix.** A CSV that changes during the load and ends within a line is refused. Otherwise its last line is a whole row, as in RFC 4180.
If that row is completed later, the next load [compares it](load-compares-rows.md) and fails at its line.

**Failed attempt.** Release 3 tried to recognize the extended line, and to continue at the completed row. A tester cut the key `k12` to `k1`, whose row then stayed overwritten.

**Test.** `GrowingCsvInputTest`.

**Cost and limit.** Such a file may not load while its writer is busy. That of an idle writer equals a file without a final line break, so write whole lines.
