package io.snaproll.dataflow;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.EncodedRow;
import io.snaproll.change.ViewError;
import io.snaproll.dataflow.KeyChanges.Delta;
import io.snaproll.dataflow.Pairing.Results;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.Projection.Outcome;
import io.snaproll.schema.ViewPlan;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the applied changes of one input of a join with the other input's current rows. Since the
 * inputs take turns, a pair whose rows both change in one snapshot counts once.
 *
 * <p>An outer join pads a row while no stored row matches it, whatever the sign of that row's
 * weight. So the result is a function of the stored rows, and a snapshot's net output is exact in
 * any order of its changes. Each step tries one pair, so a key may have any number of rows. {@link
 * DeferredKeys} postpones the pairs of a large key. One thread at a time uses it.
 */
final class JoinSide {
  /** The work of a pair beyond its bytes, in the unit of {@link OperatorOutput#recordInput}. */
  private static final int PAIR_COST_BYTES = 64;

  private enum Step {
    OPEN_KEY,
    READ_OTHER_ROW,
    PAIR_DELTA,

    /** Finds whether a row that has not changed matches the other row. */
    COUNT_MATCHES,

    PAD_DELTA
  }

  private final OperatorRows rows;
  private final @Nullable PairBudget budget;
  private final int partnerIndex;
  private final DeferredKeys ownDeferredKeys;
  private final DeferredKeys otherDeferredKeys;
  private final RowDecoder own;
  private final RowDecoder other;
  private final boolean padsOwnRows;
  private final boolean padsOtherRows;
  private final boolean hasCondition;
  private final Projection condition;
  private final Contribution conditionResult;

  private final BitSet matchedDeltas = new BitSet();
  private final Deque<Pairing> pairings = new ArrayDeque<>(4);
  private Step step = Step.OPEN_KEY;
  private int keyIndex;
  private int deltaIndex;
  private @Nullable TreeCursor otherCursor;
  private @Nullable TreeCursor ownCursor;
  private @Nullable EncodedRow otherRow;
  private long otherWeight;

  // Of the rows that match otherRow.
  private int addedCount;
  private int removedCount;
  private int storedCount;

  /** {@code deferredKeys} has those of which the left input is the small side, and the others. */
  JoinSide(
      OperatorRows rows,
      int inputIndex,
      List<DeferredKeys> deferredKeys,
      @Nullable PairBudget budget) {
    this.rows = rows;
    ownDeferredKeys = deferredKeys.get(inputIndex);
    otherDeferredKeys = deferredKeys.get(1 - inputIndex);
    partnerIndex = ownDeferredKeys.smallSide.addPartner(ownDeferredKeys.largeSide);
    this.budget = budget;
    own = rows.createDecoder(inputIndex);
    other = rows.createDecoder(1 - inputIndex);
    ViewPlan.Join join = (ViewPlan.Join) rows.operator.source();
    padsOwnRows = isPadded(join.type(), inputIndex);
    padsOtherRows = isPadded(join.type(), 1 - inputIndex);
    hasCondition = !join.condition().expression().equals(new Expression.BooleanLiteral(true));
    condition = rows.operator.condition();
    conditionResult = new Contribution(condition);
  }

  private static boolean isPadded(JoinType type, int inputIndex) {
    return type == JoinType.FULL || (type == JoinType.LEFT && inputIndex == 0);
  }

  boolean padsOwnRows() {
    return padsOwnRows;
  }

  boolean hasExceededBudget() throws IOException {
    return budget != null && budget.isExceeded();
  }

  /** Adds work for {@link #resume}, which precedes that of its slice. */
  void addPairing(Pairing pairing) {
    pairings.add(pairing);
  }

  /**
   * Continues until {@link OperatorOutput#shouldYield}, and returns whether every row of {@code
   * slice} has reached the output.
   */
  boolean resume(List<KeyChanges> slice, OperatorOutput output) throws IOException {
    while ((keyIndex < slice.size() || !pairings.isEmpty()) && !hasExceededBudget()) {
      if (output.shouldYield() || (rows.isFull() && !rows.resumeFlows(output))) {
        return false;
      }
      if (pairings.isEmpty()) {
        addPairings(slice.get(keyIndex++));
      }
      Pairing key = pairings.getFirst();
      step =
          switch (step) {
            case OPEN_KEY -> openKey(key);
            case READ_OTHER_ROW -> readOtherRow(key);
            case PAIR_DELTA -> pairDelta(key, output);
            case COUNT_MATCHES -> countMatches(key, output);
            case PAD_DELTA -> padDelta(key);
          };
    }
    if (!rows.resumeFlows(output)) {
      return false;
    }
    keyIndex = 0;
    pairings.clear();
    conditionResult.releaseTexts();
    return true;
  }

  private void addPairings(KeyChanges key) throws IOException {
    RowTree otherTree = key.partnerTrees[partnerIndex];
    Results results = Results.ALL;
    if (otherDeferredKeys.tryPairChanges(key, otherTree, pairings)) {
      results = Results.OTHER_PADDING;
    } else if (!own.hasNullKey(key.tree.rootKey)
        && ownDeferredKeys.tryDeferChanges(key, otherTree)) {
      results = Results.OWN_PADDING;
    }
    pairings.add(new Pairing(key.tree, key.deltas, otherTree, results, false));
  }

  private boolean padsOwnRowsOf(Pairing key) {
    return padsOwnRows && key.results().hasOwnPadding;
  }

  private boolean padsOtherRowsOf(Pairing key) {
    return padsOtherRows && key.results().hasOtherPadding;
  }

  private Step openKey(Pairing key) throws IOException {
    matchedDeltas.clear();
    deltaIndex = 0;
    storedCount = -1;
    RowTree otherTree = key.otherTree();
    if (key.deltas().isEmpty()
        || otherTree.getRoot().isEmpty()
        || own.hasNullKey(key.tree().rootKey)) {
      return padDelta(key);
    }
    otherCursor = new TreeCursor(otherTree);
    return readOtherRow(key);
  }

  private Step readOtherRow(Pairing key) throws IOException {
    deltaIndex = 0;
    boolean needsRow =
        key.results().hasPairs
            || padsOtherRowsOf(key)
            || (padsOwnRowsOf(key) && matchedDeltas.cardinality() < key.deltas().size());
    otherRow = needsRow ? requireNonNull(otherCursor).readNextRow() : null;
    if (otherRow == null) {
      otherCursor = null;
      return Step.PAD_DELTA;
    }
    otherWeight = other.readWeight(otherRow);
    addedCount = 0;
    removedCount = 0;
    return otherWeight == 0 ? Step.READ_OTHER_ROW : Step.PAIR_DELTA;
  }

  private Step pairDelta(Pairing key, OperatorOutput output) throws IOException {
    Delta delta = key.deltas().get(deltaIndex);
    if (budget != null
        && !budget.tryAddPairs(delta.weight(), otherWeight, key.canPause(), output)) {
      return Step.OPEN_KEY;
    }
    long weight = Math.multiplyExact(delta.weight(), otherWeight);
    int pairBytes = decodePair(key, delta.row(), output);
    Outcome outcome = evaluateCondition();
    if (outcome == Outcome.ACCEPTED) {
      if (key.results().hasPairs) {
        rows.addRow(weight, pairBytes);
      }
      matchedDeltas.set(deltaIndex);
      addedCount += delta.presence() > 0 ? 1 : 0;
      removedCount += delta.presence() < 0 ? 1 : 0;
    } else if (outcome == Outcome.FAILED && key.results().hasPairs) {
      rows.views.forEach(view -> output.appendViewError(view, ViewError.OVERFLOW, weight));
    }
    if (++deltaIndex < key.deltas().size()) {
      return Step.PAIR_DELTA;
    }
    if (!padsOtherRowsOf(key) || (addedCount > 0) == (removedCount > 0)) {
      return Step.READ_OTHER_ROW;
    }
    // Without a condition, all rows of the key have the same count.
    if (hasCondition || storedCount < 0) {
      storedCount = 0;
      ownCursor = new TreeCursor(key.tree());
    }
    return Step.COUNT_MATCHES;
  }

  private Step countMatches(Pairing key, OperatorOutput output) throws IOException {
    EncodedRow row = ownCursor == null || storedCount > addedCount ? null : ownCursor.readNextRow();
    if (row == null) {
      ownCursor = null;
      if (storedCount == addedCount) {
        addPaddedRow(
            key, other, requireNonNull(otherRow), addedCount > 0 ? -otherWeight : otherWeight, own);
      }
      return Step.READ_OTHER_ROW;
    }
    if (budget != null && !budget.tryAddPairs(1, 1, key.canPause(), output)) {
      return Step.OPEN_KEY;
    }
    if (own.readWeight(row) != 0) {
      var _ = decodePair(key, row, output);
      storedCount += evaluateCondition() == Outcome.ACCEPTED ? 1 : 0;
    }
    return Step.COUNT_MATCHES;
  }

  private Step padDelta(Pairing key) {
    deltaIndex = padsOwnRowsOf(key) ? matchedDeltas.nextClearBit(deltaIndex) : key.deltas().size();
    if (deltaIndex < key.deltas().size()) {
      Delta delta = key.deltas().get(deltaIndex++);
      addPaddedRow(key, own, delta.row(), delta.weight(), other);
    }
    if (deltaIndex < key.deltas().size()) {
      return Step.PAD_DELTA;
    }
    key.tree().releaseLargeRoot();
    key.otherTree().releaseLargeRoot();
    pairings.removeFirst();
    return Step.OPEN_KEY;
  }

  /** Fills the open row, and returns the size of the pair. */
  private int decodePair(Pairing key, EncodedRow ownRow, OperatorOutput output) {
    EncodedRow row = requireNonNull(otherRow);
    int rowIndex = rows.openRow();
    own.decodeRow(key.tree().rootKey, ownRow, rows.getRows(), rowIndex);
    other.decodeRow(key.tree().rootKey, row, rows.getRows(), rowIndex);
    int pairBytes = 2 * key.tree().rootKey.length + ownRow.countBytes() + row.countBytes();
    output.recordInput(PAIR_COST_BYTES + pairBytes);
    return pairBytes;
  }

  private Outcome evaluateCondition() {
    return hasCondition
        ? condition.evaluateFilter(rows.getRows(), rows.openRow(), conditionResult)
        : Outcome.ACCEPTED;
  }

  private void addPaddedRow(
      Pairing key, RowDecoder side, EncodedRow row, long weight, RowDecoder nullSide) {
    int rowIndex = rows.openRow();
    side.decodeRow(key.tree().rootKey, row, rows.getRows(), rowIndex);
    nullSide.setNulls(rows.getRows(), rowIndex);
    rows.addRow(weight, key.tree().rootKey.length + row.countBytes());
  }
}
