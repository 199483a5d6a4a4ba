# A gzip file with padding was refused

An independent model tester compared `load` with release 2, which had loaded a gzip file that ends in zero bytes or a line break.

**Cause.** [The check for damaged members](damaged-compressed-input.md) refused anything behind the last one.

**Fix.** Zeros and line breaks are skipped if nothing else follows them.

**Test.** `DamagedFileTest.ignoresPaddingOnlyAtTheEndOfGzip`. `IngestTest.acceptsGzipAndRejectsATruncatedStream` had appended a zero as its trailing data, and now appends `{`.

**Cost.** A last member that a power loss has zeroed from exactly its first byte passes for padding, as it does for `gunzip`.
