# Idempotency keys exhausted the heap before their limit

**Found by** two independent model testers, of stress and of storage.

**Symptom.** A node of 512 MiB exited after 1.6 million keys. The limit is 4 million.

**Cause.** A histogram at 1.56 million keys had 217 MB of map entries and 60 MB of byte arrays, mostly the same keys encoded. Each manifest then took several more copies, as JSON in one array.

**Fix.** The encoded chunks are the only copy, in native memory, behind hash tables of their addresses. Manifests are written and read in parts of 4 MiB. The format is unchanged.

**Cost.** At the limit, by calculation, 150 MB of native memory and 32 MB of heap. A lookup decodes the keys that it probes.

**Test.** `StateHeapTest.holdsTheLimitOfIdempotencyKeys`, with 224 MiB. `CommitLogFailureTest` now fails `getRange` instead of `get`, because that is the call that reads a manifest.
