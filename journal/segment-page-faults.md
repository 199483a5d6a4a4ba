# A truncated segment or a full tmpfs broke reads

**Found by** independent model testers of storage and of the core.

**Symptom.** After its mapped segments were truncated, a node answered every read of a tag with 500, although the lake had intact copies. A node whose data directory was a full tmpfs exited.

**Cause.** The kernel cannot supply such a page; on a tmpfs, even reading a hole allocates one. The JVM turns the `SIGBUS` into an `InternalError`, which no repair handled, and which ends the process on a background thread.

**Fix.** `SegmentFile` treats that error like a failed checksum, so the extents are fetched again, or the read is refused while the disk has no room.

**Failed attempt.** A catch block alone is not enough. Compiled code skips the faulting instruction and throws at a later safepoint, so a failed checksum forces one. If the skipped instruction was the
comparison with the stored checksum, the line even passed, and the error escaped. The stored checksum is therefore loaded by another instruction.

**Test.** `ShardCheckpointsTest.truncatedLocalSegmentIsFetchedAgainInsteadOfRead`, with enough repeats for the compiler to take over.

**Cost.** One more multiplication for each line that is read; not measured.
