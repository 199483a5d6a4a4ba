# An erasure during a disk shortage dropped the current rows

**Found by** an independent tester, after a design review had predicted it.

**Symptom.** After an erasure on a short serving disk, the table's current rows got 404 for good, and their options and grant were gone.

**Cause.** The rows that an erasure creates again are an ordinary backfill, which a shortage fails. The views are the only record of the options.

**Fix.** A backfill that succeeds discarded current rows takes no step during a shortage, and continues when it ends. New views and replacements still fail, because that loses nothing that was in use, and lets events resume.

**Test.** `BackfillLimitScenarioTest.discardedCurrentRowsWaitForFreeSpace`.

**Cost.** The erasure is complete only after space is freed.
