# An erasure stayed in its first phase

**Found by** the simulation's runs with erasures, with over a dozen buckets, a slow store and a checkpoint every second.

**Symptom.** The count of erased buckets rose and fell for minutes, although every index was rewritten.

**Cause.** A bucket did not count if one of its checkpoints expired between the listing and the read, and all buckets must count in one pass.

**Fix.** A pass tries each bucket three times. Remembering the buckets of earlier passes was rejected, by reading: another replica may have replaced their checkpoints with unerased ones since.

**Test.** `ErasedViewsTest.bucketCountsAsErasedWhileOneOfItsCheckpointsExpires`.

**Cost.** Three times the requests for a bucket that is not yet rewritten.
