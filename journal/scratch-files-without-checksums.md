# A flipped bit in a temporary file became a wrong total

**Found by** an independent tester of the core, with a library that damages one write.

**Symptom.** After one request of 200,000 orders on a node of 512 MiB, a total was 524,288 cents short, also after a restart with an empty disk. Six of eight large CSV exports had wrong amounts or days, with status 200.

**Cause.** Large commits and exports pass through unlinked files, which alone had no checksum. Checkpoints were then written from the damaged rows, with valid checksums.

**Fix.** `ScratchFile` keeps the CRC-32C of each 2 KiB on the heap, which also detects a lost write, and exports use that class. A merge that meets a bad page fails and starts again from the lake; an export fails.
A checksum for each append would not do, because the key index reads single entries.
The mapped arrays from which segments are written had the same gap. Their values change in place, so each write updates a weighted sum, which is checked before the result is used.

**Tests.** `ScratchFileTest`, `ScratchChecksumTest`.

**Cost.** 2 MiB of heap for each GiB of file, whole pages for each read, and one more pass over a mapped array. The time was not measured; ordinary commits and tiles use no such file.
