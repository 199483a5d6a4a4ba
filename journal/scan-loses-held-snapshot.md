# A read at a pin or tag got "cannot read snapshot" under heavy writes

**Found by** an independent model tester of the core.

**Symptom.** A node of 512 MiB with 1,500,000 groups in four shards had three unthrottled writers. Of 18 rankings in a minute, two at a tag got this 503. Without writers, no read was refused.

**Cause.** A read chooses between a served shard and its checkpoint before it scans. An eviction, or a checkpoint that covers a tag, can then take the snapshot from the served shard. After its first 900 ms
only [an export](export-refused-after-eviction.md) started another attempt.

**Fix.** The node that scans repeats the read at the same snapshot, and then reads the checkpoint. A checkpoint releases nothing, so there is at most one repetition for each shard, within the read's timeout.
A scan that had no memory for an evicted table is repeated likewise, if its snapshot has left the heap. In six runs of a minute, with 4 and 64 shards, no read got this error.

**A wrong guess.** Tiles at pins and tags got 503 too, 41 of 1,187 in the first run. That script read a new hold before the node had applied its snapshot, which is refused after a second, as documented.
Once it waited for that, no tile at a hold got 503, before the fix or after it.

**Test.** `ServingScenarioTest.scanWhoseTaggedSnapshotLeavesTheHeapReadsItsCheckpoint`.

**Cost.** The work of the first scan is lost, so the read may [time out](rankings-beside-heavy-writes.md).

**A later report** of this error at holds had the same mistake. On two overloaded nodes of 512 MiB, its script got it in 10 of 97 reads at holds, and a build that logged the causes showed
only snapshots that were not yet applied. Once the script waited for that, 0 of 267 got it; 31 were refused for lag, timeouts or memory.
