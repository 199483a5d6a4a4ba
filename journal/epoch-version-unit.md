# A version kept its unit since 1970

An independent model tester of `load` found that a refund with a time in milliseconds, renamed to the version, lost to an older row whose time was text.

## Cause

Only a value with a colon counted as a timestamp.

## Fix

With `--epoch-unit`, a number that is a time from the year 2000 on becomes microseconds. A smaller one stays a counter, because the option may be meant for another column. So a renamed counter of that size is scaled too, and an earlier time is not.

Test: `AmbiguousFileTest.convertsAnEpochVersionButNotACounter`.
