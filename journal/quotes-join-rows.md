# Literal quotes joined comma-separated rows

A model review of the parser found that `"Big` on one line and `24"` on a later one made a single row of all lines between them.

## Cause

The check for such fields was off for commas, where it would refuse addresses of several lines.

## Fix

With commas, a field is refused if each of its lines has exactly a row's fields, and its numbers and times fit their columns. A quoted header or `--dialect` decides the reading.

Test: `AmbiguousFileTest.refusesQuotesThatJoinCommaSeparatedRows` and `loadsAnAddressOfSeveralLines`.

## Limit

If no such line has a number or a time, RFC 4180 decides, since ordinary prose has that shape.
