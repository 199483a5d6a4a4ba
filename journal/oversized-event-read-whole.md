# An oversized event ended the node that was to refuse it

**Found by** an independent model tester of the core.

**Symptom.** Two gzip requests of 287 KB, each one event with 65,000 bytes in each of 3,900 columns, ended a node of 512 MiB.

**Cause.** The limit of 8 MiB was checked at the end of the row, and not at all when a retry is only counted.

**Fix.** Each text value counts toward the limit at once. Counting keeps no text.

**Test.** `NodeHeapTest.refusesAnOversizedEventBeforeItsEnd`.
