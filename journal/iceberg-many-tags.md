# About 1,400 tags ended the leader at every start

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node of 512 MiB ran out of heap once about 1,400 tags had event files between them, and again after each restart. With 9,900 tags over few files, Iceberg versions were 45 s apart.

**Cause.** Each tag was a fast append, whose snapshot caches a list of all earlier manifests, and all files stayed in memory until the last one: quadratic in the tags. Each append also slept 10 ms in Iceberg's polling for its thread pool. Reading the code showed a second unbounded use: the listing of all keys of all retained versions.

**Fix.** The appends merge manifests, and run on the calling thread. Files go to the store after each append, 8 at a time, and only those of the last snapshot stay in memory. A tag that adds no file shares its parent's manifest list. Listings are filtered while they are read, and versions are deleted 50,000 keys at a time.

**Failed attempt.** With Iceberg's pool and one put at a time, memory was bounded, but 4,900 tags took 87 s.

**Test.** `MetadataWriterTest`: 10,000 tags with a file each in 96 MiB, and 200,000 expired keys in 64 MiB. A lake that had ended its node at 1,459 tags opens with the same heap, and pyiceberg counts the expected rows at its tags. Versions of the 9,900 tags are 10.5 s apart.

**Cost.** Every 100th append rewrites the entries of the earlier ones into one manifest. The lake's format is unchanged.

**Still open.** A version shares no file with another, so it writes two objects for each tag that adds a file. At 1,460 such tags, versions were 15 s apart on a local disk. Sharing needs an expiry by reachability that holds across leaders, which was not attempted. `aNewTagDoesNotRewriteTheManifestsOfEarlierTags` is an expected failure.
