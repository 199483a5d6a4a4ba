# Groups of several megabytes ended a node

**Found by** an independent model tester of the core.

**Symptom.** A view had 120 text dimensions of 65 KB each. Requests of four such events ended a node of 512 MiB in 3 of 3 runs. A restart succeeded.

**Cause.** Only an event had a limit, and a view can repeat a column, so a group had none. Three heap dumps showed no single holder: each bucket's change writer and each spill thread had several copies of a key of 7.8 MB. Chunks and frames hold at least one whole group.

**Fix.** A group's text dimensions have at most 256 KiB, which is four texts of the largest size. More is an overflow: the event gets 400, and a backfill fails. Six commits of 120 groups at that size fit 512 MiB. A view of DDL version 1 or 2 refuses such new events, but counts the stored ones, because a replay must repeat its changes.

**Limit.** A larger group that an earlier release stored can still need a larger heap. A fix for that would have to stream a key through the dictionaries and segments, and was not attempted.

**Test.** `GroupSizeTest`, and `LongTextMemoryTest` for a view of an earlier release, with an expected failure for the limit.
