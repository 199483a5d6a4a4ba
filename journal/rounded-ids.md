# Ids that a spreadsheet rounded merged orders

An independent model tester of `load` found that `1.23456789012346E+017` loaded into a `BIGINT` key, and `1.23457E+15` into a `VARCHAR` key.

## Cause

The check knew only exponents of two digits, and only numeric columns.

## Fix

It covers three digits, and unquoted text with an exponent from 11 to 99. Text that really has this form now needs quotes.

Test: `AmbiguousFileTest.refusesAnExponentOfThreeDigits` and `refusesARoundedTextIdUnlessQuotedOrSkipped`.
