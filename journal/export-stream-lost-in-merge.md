# An export at a tag was refused when a checkpoint covered the tag

**Found by** an independent model tester of the core.

**Symptom.** With `--replicas 1`, 16 of 1,531 exports at tags got 503 "is not readable on shard_id", in bursts 30 s apart.

**Cause.** A local stream is read only when it is merged with another node's rows. If the shard had released the snapshot by then, nothing repeated the read.

**Fix.** That failure divides the export into partitions, which find their shards anew. None of 2,082 exports of the same script was refused.

**Test.** `QueryResultTest.mergeOfAStreamThatLostItsSnapshotDividesTheExport`.
