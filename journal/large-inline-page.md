# A large page of cheap tiles was aborted after its 200

**Found by** an independent model tester of the rollups.

**Symptom.** A page of 8 seller tiles of three years always ended after its headers, and the node logged nothing.

**Cause.** Cheap tiles are formatted into a buffer of the event loop's thread. An answer over 1 MiB is streamed by other threads, which that buffer refuses. The stream discarded the exception.

**Fix.** Such results are copied, and charged to the request, before they are streamed. Every abort of a response logs its path and reason.

**Test.** `HttpServerTest.streamsALargePageOfPointQueries`.
