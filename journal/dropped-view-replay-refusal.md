# A read of a dropped view at a tag was refused during a short replay

**Found by** `SqlTransactionTest.eachStatementIsDescribedForTheSchemaThatItReads`, which failed once with 55000 on a saturated machine.

**Cause.** A view that is dropped before its tag's checkpoint is replayed for that tag. Meanwhile each attempt got "cannot read snapshot", and a read starts attempts only for 900 ms.

**Fix.** `LocalReader` looks for the checkpoint every 100 ms, until the read's own timeout: 10 s, or 120 s for an export and for the SQL engine. A longer replay still gives 503.

**Cost.** That refusal comes later.

**Test.** `TagScenarioTest.readWaitsForTheSlowReplayOfADroppedView` fails with all five seeds without the fix.
