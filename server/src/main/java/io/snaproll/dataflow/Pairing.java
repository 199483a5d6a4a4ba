package io.snaproll.dataflow;

import io.snaproll.dataflow.KeyChanges.Delta;
import java.util.List;

/**
 * A unit of work of a {@link JoinSide}: changes of one key, and the rows that they are paired with.
 *
 * @param tree has the changes already
 * @param canPause whether it is a part of a restatement that later snapshots could continue
 */
record Pairing(
    RowTree tree, List<Delta> deltas, RowTree otherTree, Results results, boolean canPause) {
  /** The parts of the join's result that a pairing maintains, as far as the join has them. */
  enum Results {
    ALL(true, true, true),
    PAIRS_AND_OWN_PADDING(true, true, false),
    OWN_PADDING(false, true, false),
    OTHER_PADDING(false, false, true);

    final boolean hasPairs;
    final boolean hasOwnPadding;
    final boolean hasOtherPadding;

    Results(boolean hasPairs, boolean hasOwnPadding, boolean hasOtherPadding) {
      this.hasPairs = hasPairs;
      this.hasOwnPadding = hasOwnPadding;
      this.hasOtherPadding = hasOtherPadding;
    }
  }
}
