# A long retention exhausted the heap

**Found by** an independent model tester of storage.

**Symptom.** With `--snapshot-retention 1d`, a node of 512 MiB exited after 255,000 commits, and at its next start. The manifest had 133 MB.

**Cause.** The state kept every retained snapshot with its files, although a packed one needs only its two times.

**Fix.** Packed snapshots before the newest 8,192 become blocks of time differences, of a few bytes a snapshot. Manifests of feature level 3 have them as `snapshot_times`.
An earlier manifest is read in parts, and shrinks at the next entry.

**Cost.** `as_of` reads a pack's index for such a snapshot, as it does for an expired one.

**Test.** `StateHeapTest.retainsADayOfCommits`: 1,000,000 commits with 56 MiB.
