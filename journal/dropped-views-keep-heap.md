# Dropped views kept their compiled form

**Found by** an independent model tester of limits.

**Symptom.** A node of 512 MiB exited after 25 replacements of two views, each with a list of 38,000 ids.

**Cause.** The catalog keeps every version of the schema, and each kept its compiled views: about 400 MB in a histogram.

**Fix.** A superseded version refers to its views softly, and compiles them again if a replay or a tag needs them. A view that anything still refers to stays the same instance.

**Test.** `StateHeapTest.freesReplacedViews`.
