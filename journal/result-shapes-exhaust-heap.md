# Cached result shapes ended a node

**Found by** an independent model tester of the core.

**Symptom.** 1,000 combinations of `group_by` and `order_by` on each of 300 views of 50 measures ended a node of 512 MiB that had no rows.

**Cause.** The cache kept 1,024 shapes for each view, whatever their size and the number of views.

**Fix.** `ShapeBudget` clears the caches of a schema once they hold 4 MiB together. A hit takes no lock.

**Test.** `NodeHeapTest.boundsTheResultShapesOfAllViews`.
