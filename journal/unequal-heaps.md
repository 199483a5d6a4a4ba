# A node accepted a request that a smaller one could not merge

**Found by** an independent model tester of limits.

**Symptom.** An ingest node of 4 GiB acknowledged 1,000,000 refunds. The merge node of 512 MiB ran out of heap, and again at every restart.

**Cause.** A request may take an eighth of the *receiving* node's heap. The merge decoded a snapshot whole and kept all its rows in the overlays. Readers, the packer, pack merges
and erasures also held each compressed file whole.

**Fix.** A snapshot above 1/16 of the heap is decoded one row group at a time into a file of blocks by bucket, and the overlays move their entries to a file after each block. The files are in the data directory, and
unlinked. The order of the changes is the same, so replicas with different heaps still cut the same chunks. An event file above 1/16 of the heap is verified, read and written in parts. Packs are smaller on heaps under 1 GiB,
and an entry takes further commits only up to 128 MiB, because the merge still keeps about 32 bytes for each row.

**Cost.** Such a snapshot needs about twice its decoded size on the local disk, and such a file is fetched twice. No format changed. The time was not measured.

**Test.** `PackMemoryTest.nodeWithALargerHeapAcceptsALargeRequest` merges, packs and rebuilds 245 MB of incompressible events with 512 MiB. In `ChunkedMergeTest` one replica spills and the other does not.
