# `backup` deleted the live lake

**Found by** an independent model tester of the operator's tools.

**How it showed.** `backup --lake V/data --to V` exited with 0 after deleting 30 of 30 event files. Any target lost the files below its `tmp/`.

**Cause.** There were two. The target was checked only for a lake or backup at its root. And cleanup took every key below its prefixes, at any depth, for its own,
if the name began with 16 digits; below `tmp/` and `processes/` it took every name. Nodes did the same in a lake, and in `index/` and `rollups/` of `--data-dir`. On S3 they
aborted every multipart upload of over 6 hours below the prefix, which for a lake at the root of a bucket is all of them.

**Fix.** Either half would have prevented the loss.

- `StoreKeys` has the pattern of every key that a release writes. Each has a fixed depth, so no object of a nested lake or backup matches. Every listing that leads to a deletion filters by it,
  which also protects the lakes that were created among foreign files. A node's directories are cleaned by name too.
- `Location` lets `backup` start only in an empty location, and `init` and `restore` only where the lake's own top-level names are unused. A symbolic link where a directory belongs is refused.
  A copy first writes `claim`, by which a rerun recognizes its own unfinished work.

**Rejected.** Comparing the paths of `--lake` and `--to` misses links, bind mounts, two endpoints of one bucket, and every foreign file. Requiring an empty directory for `init`
would have refused a schema file beside the lake, which nothing touches. Refusing a `--data-dir` with unknown files would keep a node with a damaged disk from starting.

**Tests.** `LocationTest`, `FileKeyIndexTest.keepsForeignFilesInItsDirectory`, `S3StoreTest.keepsForeignUploadsBelowItsPrefix`.

**Cost.** The new format `claim 1`. A first backup or a restore that release 2 left unfinished has no claim, and its location must be emptied.
