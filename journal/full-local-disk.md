# One full local disk stopped background work everywhere

**Found by** an independent model tester of storage.

**Symptom.** With one of three data directories full, a past tag stayed at 66%, an erasure stayed in `key_index`, and two of six shards got no checkpoint. All nodes were ready.

**Cause.** The writer of a shard's or a bucket's checkpoints, and the node that regenerates a past tag's changes, were chosen by position among the live replicas, however often they failed.

**Fix.** Nodes already report a shortage of disk for rollups; a disk that refuses a probe write now counts as full. Merge nodes also report an I/O failure of a key index, for a minute.
Each duty goes to the replicas that report neither, unless there is none.

**Test.** `StorageScenarioTest.nodeWithAFullDiskLeavesCheckpointsAndRebuildsToTheOthers`.

**Cost.** A serving node creates and deletes a file of one byte each second. The progress report between nodes has one more field.
