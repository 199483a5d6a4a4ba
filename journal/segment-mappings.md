# Segment mappings could reach the kernel's limit

**Found by** a simulation whose JVM could not create a thread, and then by reading. No real node was seen at the limit.

**Cause.** A segment stays mapped while the cache has it, and then until the collector finds it. Segments take little heap, so nothing bounded their number. Reads of many tags on many shards can open more than `vm.max_map_count`, 65,530, at which the JVM aborts.

**Fix.** At 40,000 mappings the cache forgets its segments and requests a collection, at most once a second. At 50,000 it refuses to map another, so a read gets 503 and an eviction is retried. Archived shards are weighed by their segments too.

**Test.** `CheckpointHeapTest.unusedSegmentsAreUnmappedBeforeTheKernelsLimit` opens 66,000 segments.
