# The merge of a wide table's packs exhausted the heap

**Found by** an independent model tester of limits.

**How it showed.** With 512 MiB, the merge of 12 packs of a table with 300 columns ended the node, also at every restart.

**Cause.** A concatenation holds the metadata of every column chunk of its sources, and decodes it again for the check. Their number grows with the square of the width, since wider row groups have fewer rows.

**Fix.** A pack of level 0 ends at an estimated 50,000 chunks, and a merge starts a new file there. By that estimate, 144 packs of the marketplace's orders still fit one file.

**Rejected.** Writing the footer as a stream would have left a footer of hundreds of MB to DuckDB and Iceberg readers.

**Test.** `WideTableTest.packsAndTheirMergeHaveFootersOfBoundedSize`.

**Cost.** A wide table has more files at levels 1 and 2.
