# A large export repeated its first million rows

**Found by** two independent model testers, after the fix in [exports-retain-rollups.md](exports-retain-rollups.md).

**Symptom.** While orders were amended, a CSV export of 3,000,000 groups on a node of 512 MiB had 4,000,000 or 5,000,000 rows, with status 200.

**Cause.** A stream that lost its shard or snapshot was replaced by partitions, which were appended to the spill file that already held the stream's completed runs.

**Fix.** The partitions get a new spill file.

**Test.** `ServeServiceTest.exportThatFallsBackToPartitionsRepeatsNoStreamedRow`.
