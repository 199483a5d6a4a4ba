# A repeated erasure left a value

**Found by** an independent model tester of the operator's tools.

**How it showed.** An amendment stored the value again while the event files were rewritten. The same erasure was then accepted, and the value stayed.

**Cause.** The log took an equal request for a retry, although the running erasure's cutoff had passed.

**Fix.** From feature level 3 on, it is a retry only before the cutoff, and gets 409 after it.

**Test.** `ErasureRulesTest.takesAnEqualErasureForARetryOnlyBeforeTheCutoff`.
