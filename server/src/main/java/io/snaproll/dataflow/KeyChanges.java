package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of one key of an arrangement that are applied together. One thread uses it. */
final class KeyChanges {
  /**
   * A change of the rows that operators see.
   *
   * @param presence 1 if the row is new, -1 if it is gone, and 0 if only its weight has changed
   */
  record Delta(EncodedRow row, long weight, int presence) {}

  final RowTree tree;

  /** What is added to the accumulators of distinct rows. */
  final List<EncodedRow> changes = new ArrayList<>(1);

  /** The effect of {@link #changes}, once they are applied. */
  final List<Delta> deltas = new ArrayList<>(2);

  /** The key's rows in each arrangement that a join pairs with this one. */
  RowTree[] partnerTrees = {};

  /** For each of {@link #changes}, if {@link TreePrefetcher} has searched the root. */
  PagePosition @Nullable [] rootPositions;

  KeyChanges(RowTree tree) {
    this.tree = tree;
  }
}
