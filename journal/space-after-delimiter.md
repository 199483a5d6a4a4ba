# The space after a delimiter became part of a key

A script that rewrites sample files as people type them showed that `1, a` below the header `v, id` loaded the key ` a`, a second row beside `a`.

## Cause

Names are trimmed and text is not, so the header hid the padding.

## Fix

If a space follows every delimiter of the header, unquoted text that starts with one is refused. So is a first field that ends with one, as its name does.

Test: `AmbiguousFileTest.refusesTextBehindASpaceThatTheHeaderHasToo`.

Of the script's 132 files, one other loads with another value: with every field quoted, `""` is the empty string, as documented.
