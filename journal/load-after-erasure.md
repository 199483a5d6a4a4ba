# `load` took an erased table for unchanged

**Found by** a model's reading. Only a unit test of the state has shown it.

**Cause.** A load that is its table's only writer sends some loaded files again without an option, since that reverts nothing. An erasure left that record, so such a load could store the erased values again.

**Fix.** An erasure counts as another write to its table.

**Test.** `ErasureRulesTest.endsTheOnlyWriterOfItsTable`.

**Cost.** After an erasure, those reruns need `--resume` or `--reload`.
