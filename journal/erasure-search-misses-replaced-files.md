# The search for an erased value missed files that were replaced

**Found by** a failure of `EraseTest.valueLeavesEveryFileAndNoTotalChanges` in CI.

**Symptom.** Before the erasure, the value was in the backup's key index but seemed to be in none of the lake's.

**Cause.** The test listed all files and then decoded them, which takes longer than the 10 s for which its cluster keeps a replaced file. The listed index runs were gone, and their
successors were not in the list. This is inferred from the failure's file list; it did not recur. The same race could have hidden a value after the erasure.

**Fix.** The search lists again until no listed file disappears. The setup also waits until the value is in the lake's index and on the second node's disk. The product is unchanged.
