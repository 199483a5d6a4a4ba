# `ADD COLUMN` made an acknowledged commit too large to pack

**Found by** an independent model tester of limits.

**How it showed.** With 512 MiB, 400,000 orders and then 100 added columns ended all three nodes at the next pack, and at every restart.

**Cause.** A file was decoded whole into a batch with the table's current columns, at 9 bytes a cell. The limit on a request held only for the width at that time.

**Fix.** A nullable column without a value is *absent* from a decoded batch, and shares one array with the other absent ones. The packer decodes one row group at a time,
and a packed file has only the columns of its widest source. A packed snapshot is read as one batch for each row group, each without its empty columns.

**Rejected.** Streaming in the packer alone would have moved the failure to the next rebuild, which reads the same snapshot whole from the pack, at the new width.

**Tests.** `PackMemoryTest.columnsAreAddedAfterALargeRequest`, `WideTableTest.addedColumnsDoNotEnlargeEarlierEvents`.

**Cost.** No format changed. Not timed.
