# A version kept its unit since 1970

An independent model tester of `load` found that a refund with a time in milliseconds, renamed to the version, lost to an older row whose time was text.

## Cause

Only a value with a colon counted as a timestamp.

## Fix

With `--epoch-unit`, a number that could be a time after the year 1970 is refused until `--version-type` says `time` or `counter`. No file shows the unit of the table's other versions.

The first fix converted every number from the year 2000 on. It scaled a log position of 1.8 billion, and left a time of 1999 in nanoseconds above all later ones.
A second independent model tester showed that it also scaled the versions of a table that release 2 had loaded in milliseconds, so that all later events were stale.

Test: `AmbiguousFileTest.needsTheTypeOfAVersionThatMayBeATime`.

## Cost

One option, which such commands of release 2 now need. With `counter` they keep their result.
