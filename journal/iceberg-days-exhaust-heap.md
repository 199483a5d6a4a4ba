# Current rows on many days exhausted the heap at each restart

**Found by** an independent tester.

**Symptom.** 7,300 rows of 304 columns on 3,650 days ended every serving node of 512 MiB with `OutOfMemoryError`, in turn, and again after each restart.

**Cause.** `DayExporter` read up to 250,000 rows at a time, with an open Parquet writer for each of their days. Its limit counted the writers' values, but not their buffers and their objects for each column.

**Fix.** A read covers only as many days as 16 MiB of writers allow. Closing writers early instead would have split each day into many files, because the rows arrive by their sort columns.

**Cost.** A table with thousands of small days takes more reads for its first version.

**Test.** `IcebergMemoryTest.publishesAWideTableWithARowOnEachDay`.
