# A converted file of a directory was loaded again

An independent model tester of `load` loaded a directory, corrected a row, and loaded that row's file again with other line endings. The correction was reverted, with exit code 0. Compression, JSON and Parquet did the same.

## Cause

One file of several was [recognized only by its bytes](moved-file-loaded-again.md).

## Fix

The loader parses each new file with the node's parser, and a third cursor is named by the values of its rows. It is read only if the bytes match no cursor, so every earlier decision stands.

- The rows' existing hashes would not do: they cover a row's text, which differs between formats.
- The cursor of the bytes stays, because other options give other values, and an invalid file has none.
- The order of the rows counts, since it decides between equal versions. A sorted, split or merged file is therefore a new load.
- A file that changes while it is read gets no such cursor, which could otherwise cover rows that were never sent.

Test: `MovedFileLoadTest.needsAnOptionForAConvertedFileOfADirectory`, an expected failure until this fix.

## Cost

The lake keeps up to 5,000 more file cursors. A CSV file of 3 million orders loaded in 14.7, 13.9 and 12.1 s, against 12.1, 9.8 and 10.9 s, alternately on a busy machine.
