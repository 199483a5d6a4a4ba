# Reads at tags kept dropped views compiled

**Found by** an independent model tester of the core.

**Symptom.** 24 large views were replaced 32 times, with a tag after each change. Reading another view at about 20 of those tags ended a node of 512 MiB.

**Cause.** [An earlier fix](dropped-views-keep-heap.md) let the collector free a superseded schema's views. A tag reads a copy of that schema, which held them strongly, as did the cached parsers and SQL plans of tags.

**Fix.** All three hold them softly. The test covers the first two.

**Test.** `NodeHeapTest.freesDroppedViewsThatWereReadAtTags`.
