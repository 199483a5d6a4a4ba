# Time zone expressions ended a node at every start

**Found by** an independent model tester of the core.

**Symptom.** A node of 3 GiB accepted `CHECK`s with 32,000 `AT TIME ZONE` expressions, within the limit of tokens. A node of 512 MiB could not start afterwards.

**Cause.** Each expression expanded 400 years of its zone's transitions, 16 KB.

**Fix.** Expressions with equal zone rules share one expansion.

**Test.** `NodeHeapTest.sharesTheOffsetsOfAZone`.
