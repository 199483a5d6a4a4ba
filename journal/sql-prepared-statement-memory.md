# One seller's prepared statements ended a node

**Found by** an independent model tester of resource limits.

**Symptom.** 96 statements with an `IN` list of 64,000 characters exhausted a heap of 1 GiB, and 408 one of 4 GiB.

**Cause.** A connection and the plan cache counted one byte for each character, and a plan takes about 160.

**Fix.** A prepared statement keeps only its text and description. Plans belong to `PlanCache`, which is bounded in bytes, and to portals, which reserve them.
`SqlMemory` bounds their size from the text, and parsing reserves its memory too.

**Tests.** `SqlLimitsTest.theAccountCoversStatementsAndPortals` compares the reservations with the used heap.

**Cost.** A statement whose plan was evicted is parsed again when it is bound.
