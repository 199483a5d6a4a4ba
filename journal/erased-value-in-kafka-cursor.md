# An erased value stayed in a waiting Debezium row

**Found by** a model's review of the manual against its promises.

**How it showed.** A row that waits for the end of a replay is in its partition's cursor, and so in every manifest. The erasure completed, and the row could later store the value again.

**Fix.** Before the cutoff, the maintainer moves each such cursor to a position with the erased row. The consumer's next commit conflicts, and it reads the cursor again.
The erasure already waits for the earlier log entries and manifests. A value that only ever waited is like an unread record: `erase --where` does not find its key.

Storing the record's offset instead of its values was rejected, because compaction or retention can remove the record while its row waits.

**Tests.** Only cursors of releases 2 and 3 have such rows. `Release3CursorsTest.erasureReachesARowThatWaitsInACursor` searches the lake's files.
