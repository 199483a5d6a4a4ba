# `erase` got 413 for its own request

**Found by** an independent model tester of the operator's tools.

**How it showed.** 10,000 keys of 110 bytes exceeded the limit of a JSON body.

**Cause.** The command split the keys by count only.

**Fix.** It splits them by size too.

**Test.** `EraseTest.commandSplitsKeysThatExceedOneRequest`.
