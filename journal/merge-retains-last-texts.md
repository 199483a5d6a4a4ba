# Each view and row codec retained its last texts

**Found by** a test of the [limit of a group](large-groups-exhaust-heap.md) with many views.

**Symptom.** With 200 views that group by `UPPER` of four texts of 65 KB, the fifth request of three events ended a node of 512 MiB.

**Cause.** Each bucket and each request has a `Contribution` for each view, which kept the texts of the last row: 323 of 407 MiB in the heap dump. Likewise, a `RowCodec` kept the buffer of its largest row, and its last decoded row. These buffers took 69 MiB in another dump, but alone they ended no node.

**Fix.** A contribution releases its texts after each row. A codec does not reuse the buffers of a row that exceeds half of the size for which its cache counts it.

**Cost.** One array fill for each row and view, and new buffers for each large row; not measured.

**Test.** `LongTextMemoryTest`.
