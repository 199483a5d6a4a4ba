# Damaged compressed input passed for complete

Two independent model testers, of the HTTP API and of `load`, found that a gzip stream whose second member has a damaged header, or is plain text,
got 200 or exit code 0 with 1,000 of its 2,000 rows.

## Cause

The JDK's `GZIPInputStream` reports the end of the stream when no valid header follows a member. Truncating each format at every byte, and flipping
a bit in every byte, showed more of the kind:

| input | before |
| --- | --- |
| Two zip archives in one file, or rows appended to one | Only one archive loaded. |
| Zip entries of one name, which a tester of `load` also found | The last one loaded once for each, because entries are opened by name. |
| A wrong checksum in a file of over 40,000 rows | The rows before the last chunk were committed before the error. |
| 100,000 empty gzip members | `StackOverflowError` |

zstd-jni refused every truncation and damaged frame, against the guess that it would miss a cut in a second frame. Hardwood compares the page checksums of
Parquet files that have them.

## Fix

Commons Compress decodes gzip, and refuses anything behind a member. It keeps a header's file name in memory, so `GzipInput` limits a header to 1 MiB.
A zip file with data outside its archive or with a repeated name is refused: a second `orders.csv` may add to the first or replace it.
`load` reads a compressed file to its end before it sends a row of it.

Test: `DamagedFileTest`, and `IngestTest.acceptsGzipAndRejectsATruncatedStream`.

## Cost

`load` decompresses each file twice. Zeros behind a gzip member, which `gunzip` ignores, were [at first](padded-gzip-refused.md) refused: a member that a power loss zeroed looks the same.
