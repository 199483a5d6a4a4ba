# A lagging node accepted the erasure of a column that a tag reads

**Found by** an independent model tester of recorded histories.

**Symptom.** A paused follower missed a past tag, resumed, and accepted the erasure. The tag then differed from a recompute.

**Cause.** The node checked the held snapshots in its own state, and the log did not repeat that check. The check of a past tag against the erased columns had the same gap.

**Fix.** The node first reads the end of the log, and proposes with the snapshot at which it checked. From feature level 3 on, the log refuses an erasure with 503 if an expired snapshot was tagged or pinned
after that, and a past tag if an erasure has taken effect after it. Repeating the check itself was rejected, because applying an entry must not compile schemas.

**Tests.** `ErasureRulesTest`, and the erasure in `LaggingNodeTest.refusesNothingThatAnUnseenSchemaChangeAllows`.
