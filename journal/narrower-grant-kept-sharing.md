# A grant without `SHARING` left earlier definitions shared

**Found by** an independent tester, before the release of `SHARING`.

**Symptom.** An admin replaced a join of `products` by one on the sellers' dimension, and repeated the `GRANT` without `SHARING`. Seller 1 still read seller 2's cost at every earlier tag.

**Cause.** A later `GRANT` narrowed earlier definitions only from all rows to the seller's own. It ignored the shared tables.

**Fix.** A `ViewGrant` records the tables that each dimension requires, and `limitSharing` closes the dimensions whose tables are no longer shared.
It applies to earlier definitions, to the definition that a pending replacement supersedes, and to a dropped view whose name another has taken.

**Tests.** `SharedTableGrantTest.grantWithoutSharingClosesEarlierDefinitions`, `grantWithoutSharingBesideAReplacementClosesTheOldDefinition` and `droppedViewSharesNoMoreThanTheViewThatIsRenamedToItsName`.

**Cost.** If one change replaces a view and stops sharing a table, sellers get 403 until the replacement is built.
