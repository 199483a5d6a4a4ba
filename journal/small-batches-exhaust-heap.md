# Small requests to many wide tables ended a node

**Found by** an independent model tester of the core.

**Symptom.** 600 requests of 3.5 KB, with a row for each of 80 tables of 100 columns, ended a node of 512 MiB while its S3 server was paused. With 300 tables it took no fault.

**Cause.** A batch allocates about 200 bytes for each column, and its parser as much again. The account saw 9 bytes for each cell.

**Fix.** The parser and the ingest queue reserve those bytes, so such requests get 429. A request to one table of up to 19 columns takes as much of the queue as before.
The first attempt added them to the queue's fixed 4 KiB, which already covers a narrow table; `IngestServiceTest` showed the double count.

**Test.** `NodeHeapTest.reservesTheColumnsOfSmallBatches`.
