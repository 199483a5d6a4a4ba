# Many tags of current rows exhausted the heap

**Found by** an independent tester.

**Symptom.** 5,150 rows on 3,650 days, with 1,500 tags, ended a node of 512 MiB with `OutOfMemoryError`.

**Cause.** `TablePublisher` kept, for each tag, an object for every day and a set of all its files.

**Fix.** `Days` shares equal ranges of 128 days between snapshots, and a snapshot's files are collected only while its metadata is written. A tag takes a reference for each range, and 1 KiB for each range in which it differs from all others.

**Test.** `IcebergMemoryTest.publishesHundredsOfTags`.
