# Small requests to many tables ended the packer's node

**Found by** an independent model tester of limits.

**How it showed.** With 512 MiB, 1,040,000 rows in requests of 2,000 to 60 tables of 50 columns ended the node at its first pack, and at every restart.

**Cause.** The packer kept a row group of up to 16 MiB open for each table, and the parsed footer of every small file. A reader of the pack kept a decoded row group for each table too.

**Fix.** A pack is written one table at a time, also by `restore`, and a footer is parsed when its file is decoded. A reader keeps row groups up to a sixth of the heap, and decodes the
others again. A new pack ends before its tables' row groups add up to 4,000,000 cells, so only release 2's packs need that.

**Test.** `PackMemoryTest.manyTablesGetSmallRequests`, which also rebuilds the lake from the packs.

**Cost.** A lake with many busy tables has more and smaller packs of level 0.
