# An I/O error in `readdir` stopped every node

**Found by** an independent model tester of storage faults.

**Symptom.** Two seconds of `EIO` on the lake's directories stopped three nodes of three. The local disk had the same defect.

**Cause.** The iterator of a `DirectoryStream` throws an unchecked exception, and any unchecked exception in a background task stops the node.

**Fix.** Every listing now throws `IOException`, which the tasks repeat. The same review found that a listing took a directory whose attributes it could not read for a file, and so omitted its keys; it now fails.

**Tests.** `DirectoryStoreTest.failedReadOfADirectoryIsACheckedException` and `failedReadOfAttributesDoesNotShortenAListing`. `ArchitectureTest.directoriesAreNotListedLazily` keeps the lazy listings out of the node.
