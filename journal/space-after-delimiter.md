# The space after a delimiter became part of a key

A script that rewrites sample files as people type them showed that `1, a` below the header `v, id` loaded the key ` a`, a second row beside `a`.

## Cause

Names are trimmed and text is not, so the header hid the padding.

## Fix

Unquoted text is refused if it has a space or tab on the same side as its column's name.
The first fix required a space after every delimiter of the header. An independent model tester noted that it missed tabs and aligned columns.

Test: `AmbiguousFileTest.refusesTextBehindASpaceThatTheHeaderHasToo` and `refusesTextThatIsPaddedLikeItsName`.

Of the script's 132 files, one other loads with another value: with every field quoted, `""` is the empty string, as documented.
