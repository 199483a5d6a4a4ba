# An erased value stayed on the disk of a node that read an earlier tag

**Found by** an independent tester.

**Symptom.** While a client read any view at a tag, the node's data directory kept the tag's current rows, with the erased value, without a limit.

**Cause.** An erasure rewrites a tag's checkpoint under the same id. `ArchivedShards` closed a shard only when its id vanished or after five idle minutes, and an open shard keeps its files.

**Fix.** The cache's key has the number of completed erasures, as read before the checkpoint. So the end of an erasure closes every archived shard, also one that is being opened.

**Cost.** After an erasure, the first read at each tag opens its checkpoint again.

**Test.** `EraseAfterChangesTest.valueLeavesTheDiskOfANodeThatReadsAnEarlierTag`. Its first version passed without the fix, because the served shard still had the tag; it now restarts the node.
