package io.snaproll.dataflow;

import com.google.common.math.LongMath;
import io.snaproll.change.ViewError;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewPlan;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Counts the pairs of rows that the joins of two arrangements try in one snapshot and bucket.
 * Beyond {@link ViewPlan.Budgets#maxPairCount} it fails their views, and stores an entry that stops
 * the joins for good: 0, 0xFF and the two ids. One thread at a time uses it.
 */
final class PairBudget {
  private static final byte[] EXCEEDED_VALUE = {1};

  /** Weights multiply at little cost, so the limit of stored pairs is lower by this factor. */
  private static final int MIN_PAIR_COST = 4;

  private enum State {
    UNREAD,
    AVAILABLE,
    EXCEEDED
  }

  private final PageStore store;
  private final long maxPairCount;
  private final byte[] key;
  private final Set<View> views = new LinkedHashSet<>();
  private State state = State.UNREAD;
  private long pairCount;

  PairBudget(PageStore store, ViewPlan.Join join) {
    this.store = store;
    maxPairCount = join.budgets().maxPairCount();
    ByteWriter writer = new ByteWriter();
    writer.writeByte(0);
    writer.writeByte(0xFF);
    writer.writeUnsigned(join.leftId());
    writer.writeUnsigned(join.rightId());
    writer.writeUnsigned(maxPairCount);
    key = writer.toByteArray();
  }

  void addViews(List<View> joinViews) {
    views.addAll(joinViews);
  }

  Set<View> getViews() {
    return views;
  }

  void beginSnapshot() {
    pairCount = 0;
  }

  boolean isExceeded() throws IOException {
    if (state == State.UNREAD) {
      state = store.getValue(key).length > 0 ? State.EXCEEDED : State.AVAILABLE;
    }
    return state == State.EXCEEDED;
  }

  /** Counts the pairs of two weighted rows. Returns false if they exceed the budget. */
  boolean tryAddPairs(long weight, long otherWeight, OperatorOutput output) {
    long count = LongMath.saturatedMultiply(Math.abs(weight), Math.abs(otherWeight));
    pairCount = LongMath.saturatedAdd(pairCount, Math.max(MIN_PAIR_COST, count));
    if (pairCount <= maxPairCount) {
      return true;
    }
    state = State.EXCEEDED;
    store.putValue(key, EXCEEDED_VALUE);
    views.forEach(view -> output.appendViewError(view, ViewError.JOIN_BUDGET, 1));
    return false;
  }
}
