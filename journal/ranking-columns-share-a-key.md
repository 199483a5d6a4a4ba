# A ranking lacked sellers, because two kinds of columns shared a cache key

**Found by** an independent review of the read path, and shown on real nodes.

**How it showed.** At a pin, 1,250 of the top 2,000 sellers were missing. It needed mapped rollups, a pin at a checkpoint's snapshot, and later writes.
The regression test showed more: while such a pin is read, rankings at the newest snapshot lack sellers too, since they use the same entry.

**Cause.** `SnapshotColumns` was keyed by table, snapshot, accumulator and page. The base's columns use the base's last snapshot, and the overlay's use the pinned one, so the keys met.

**Fix.** The key names the part of the table.

**The other keys,** by reading: a table gets a new owner with every new base and compaction, so series indexes cannot change under an entry. A page's parts do not depend on the selected slots.
`TableBase`'s index caches belong to one overlay. `ResultCache` belongs to one snapshot, and it and `ScanCache` compare the shape by identity, with all filters and the limit.

**Test.** `RankingModelTest.rankingsAtThePinOfACheckpointEqualTheModel`; 2 of its 12 seeds fail without the fix. The model test had missed it because it never held a pin on mapped shards.

**Cost.** None.
