# A stalled `load` repeated the run that overtook it

An independent model tester delayed one request of a `load`. Meanwhile the same command ran to its end, and a row was corrected. The first run then committed all rows again, and both exited with 0.

## Cause

After its plan, the loader read its cursor again, and moved it from whatever it found.

## Fix

It reads the cursor once, before the plan, and its first write expects that position. The overtaken run gets 409.

Test: `InterruptedLoadTest.commitsNothingAfterAnotherRunHasOutdatedItsPlan`.
