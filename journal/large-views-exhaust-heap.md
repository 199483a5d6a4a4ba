# Many large views could exhaust the heap

**Found by** reading, after [dropped views](dropped-views-keep-heap.md), and then shown by a test.

**Cause.** An item of an `IN` list takes about 200 bytes when compiled, and only the history's 16 MiB bounded the current views. Every node compiles them when it starts, so it would exit at each start.

**Fix.** `init` and schema changes refuse views of more than 400,000 tokens together. For lakes of earlier releases, a list of integers now takes about 24 bytes an item.
An older lake with megabytes of other expressions in its current views still needs the heap that it needed before.

**Test.** `StateHeapTest.holdsManyViewsWithLongListsOfIntegers` and `LargeDdlTest.refusesViewsThatAreTooLargeTogether`.

**The same in tables.** An independent model tester of the core then ended a node of 512 MiB with 70 tables whose `CHECK` listed 65,000 decimals. All `CHECK`s now have at most 200,000 tokens (`LargeDdlTest.refusesChecksThatAreTooLargeTogether`).
