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
import org.jspecify.annotations.Nullable;

/**
 * Counts the pairs of rows that a join tries in one snapshot and bucket. Beyond {@link
 * ViewPlan.Budgets#maxPairCount} it fails the join's views, and stores an entry that stops the join
 * for good: 0, 0xFF and the {@link Id}. One thread at a time uses it.
 *
 * <p>From plan version 2 it counts only what delays the snapshot. So equal rows count once, and a
 * restatement that can pause counts nothing. The weights have a far higher limit of their own,
 * which keeps their sums within 64 bits. Any later operator may receive such a weight, so every
 * operator of that version has a budget, if only for {@link #tryAddWeightParts}.
 */
final class PairBudget {
  private static final byte[] EXCEEDED_VALUE = {1};

  /** Weights multiply at little cost, so the limit of stored pairs is lower by this factor. */
  private static final int MIN_PAIR_COST = 4;

  private static final long WEIGHT_FACTOR = 1 << 15;

  /** A backfill keeps its steps near 1% of the limit that this gives, but cannot predict each. */
  private static final long STEP_PAIR_FACTOR = 16;

  /** Weights take no time, so a backfill's steps do not follow them. */
  private static final long STEP_WEIGHT_FACTOR = 1 << 10;

  /** Each part is a change of its own, so it delays the snapshot like a pair. */
  private static final long MAX_WEIGHT_PART_COUNT = 1 << 23;

  /** {@code joinId} is null in plan version 1, whose joins of two arrangements share a budget. */
  record Id(int leftId, int rightId, long maxPairCount, @Nullable Integer joinId) {
    static Id ofJoin(ViewPlan.Join join, boolean limitsOnlyDelay) {
      return new Id(
          join.leftId(),
          join.rightId(),
          join.budgets().maxPairCount(),
          limitsOnlyDelay ? join.id() : null);
    }

    /** The operators with this one input share it. Only for plan version 2. */
    static Id ofArrangement(int arrangementId) {
      return new Id(arrangementId, arrangementId, 0, arrangementId);
    }
  }

  private enum State {
    UNREAD,
    AVAILABLE,
    EXCEEDED
  }

  private final PageStore store;
  private final long maxPairCount;
  private final boolean limitsOnlyDelay;
  private final byte[] key;
  private final Set<View> views = new LinkedHashSet<>();
  private State state = State.UNREAD;
  private long remainingPairCount;
  private long remainingWeight;
  private long remainingPartCount;

  PairBudget(PageStore store, Id id) {
    this.store = store;
    maxPairCount = id.maxPairCount();
    limitsOnlyDelay = id.joinId() != null;
    ByteWriter writer = new ByteWriter();
    writer.writeByte(0);
    writer.writeByte(0xFF);
    writer.writeUnsigned(id.leftId());
    writer.writeUnsigned(id.rightId());
    writer.writeUnsigned(maxPairCount);
    if (id.joinId() != null) {
      writer.writeUnsigned(id.joinId());
    }
    key = writer.toByteArray();
  }

  void addViews(List<View> joinViews) {
    views.addAll(joinViews);
  }

  Set<View> getViews() {
    return views;
  }

  void beginSnapshot(RestatementSchedule schedule) {
    remainingPartCount = MAX_WEIGHT_PART_COUNT;
    boolean isStep =
        limitsOnlyDelay && maxPairCount > 0 && schedule.hasBackfillStep(views.iterator().next());
    remainingPairCount = LongMath.saturatedMultiply(maxPairCount, isStep ? STEP_PAIR_FACTOR : 1);
    remainingWeight =
        LongMath.saturatedMultiply(maxPairCount, WEIGHT_FACTOR * (isStep ? STEP_WEIGHT_FACTOR : 1));
  }

  boolean isExceeded() throws IOException {
    if (state == State.UNREAD) {
      state = store.getValue(key).length > 0 ? State.EXCEEDED : State.AVAILABLE;
    }
    return state == State.EXCEEDED;
  }

  /** Counts the pairs of two weighted rows. Returns false if they exceed the budget. */
  boolean tryAddPairs(long weight, long otherWeight, boolean canPause, OperatorOutput output) {
    long count = LongMath.saturatedMultiply(Math.abs(weight), Math.abs(otherWeight));
    return limitsOnlyDelay
        ? trySpend(canPause ? 0 : MIN_PAIR_COST, count, output)
        : trySpend(Math.max(MIN_PAIR_COST, count), 0, output);
  }

  /**
   * Counts the further parts of a weight whose product with an addend exceeds 64 bits. Returns
   * false if they exceed the budget.
   */
  boolean tryAddWeightParts(long partCount, OperatorOutput output) throws IOException {
    if (!limitsOnlyDelay) {
      return true;
    }
    if (isExceeded()) {
      return false;
    }
    if (partCount > remainingPartCount) {
      failViews(output);
      return false;
    }
    remainingPartCount -= partCount;
    return true;
  }

  private boolean trySpend(long pairCount, long weight, OperatorOutput output) {
    if (state == State.EXCEEDED) {
      return false;
    }
    if (pairCount <= remainingPairCount && weight <= remainingWeight) {
      remainingPairCount -= pairCount;
      remainingWeight -= weight;
      return true;
    }
    failViews(output);
    return false;
  }

  private void failViews(OperatorOutput output) {
    state = State.EXCEEDED;
    store.putValue(key, EXCEEDED_VALUE);
    views.forEach(view -> output.appendViewError(view, ViewError.JOIN_BUDGET, 1));
  }
}
