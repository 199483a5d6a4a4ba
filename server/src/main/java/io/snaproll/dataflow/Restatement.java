package io.snaproll.dataflow;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.EncodedRow;
import io.snaproll.change.ViewError;
import io.snaproll.dataflow.DeferredKeyStore.Position;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewPlan;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works off the {@link DeferredKeys} of one side of a join at the end of each snapshot. A snapshot
 * that starts without any may spend the join's {@link ViewPlan.Budgets#restatedPairCount}. If keys
 * remain, the join's views count a {@link ViewError#RESTATING} until the steps of later snapshots
 * have finished them. One thread at a time uses it.
 */
final class Restatement {
  final List<View> views;
  private final DeferredKeys keys;
  private final DeferredKeyStore store;
  private final JoinSide largeSide;
  private final ViewPlan.Budgets budgets;
  private final boolean limitsOnlyDelay;

  /** Whether the last finished snapshot left keys. */
  private boolean isUnfinished;

  /** Whether {@link #resume} has work in this snapshot. */
  private boolean isRunning;

  private long remainingPairCount;
  private boolean hasFullBudget;
  private Position position = Position.START;
  private @Nullable KeyRestatement current;

  Restatement(
      DeferredKeys keys,
      JoinSide largeSide,
      List<View> views,
      ViewPlan.Budgets budgets,
      boolean limitsOnlyDelay) {
    this.limitsOnlyDelay = limitsOnlyDelay;
    this.keys = keys;
    this.largeSide = largeSide;
    this.views = views;
    this.budgets = budgets;
    store = keys.store;
  }

  void beginSnapshot() throws IOException {
    keys.beginSnapshot();
    isUnfinished = !store.isEmpty();
  }

  boolean isUnfinished() throws IOException {
    return isUnfinished && !largeSide.hasExceededBudget();
  }

  /** Prepares {@link #resume}, once both sides have all changes of the snapshot. */
  void endSnapshot(RestatementSchedule schedule) throws IOException {
    isRunning = !store.isEmpty() && !largeSide.hasExceededBudget();
    if (!isRunning) {
      return;
    }
    position = store.getPosition();
    hasFullBudget = !isUnfinished;
    // If both sides may grow, a pause would leave all their pairs to one snapshot.
    if (budgets.maxPairCount() == 0 && schedule.isScanning(views.getFirst())) {
      remainingPairCount = 0;
    } else if (hasFullBudget) {
      remainingPairCount = budgets.restatedPairCount();
    } else {
      remainingPairCount =
          Math.min(budgets.restatedPairCount(), schedule.readStepPairCount(views.getFirst()));
    }
  }

  /** Continues until {@link OperatorOutput#shouldYield}, and returns whether it has finished. */
  boolean resume(OperatorOutput output) throws IOException {
    while (isRunning) {
      if (!largeSide.resume(List.of(), output) || output.shouldYield()) {
        return false;
      }
      if (largeSide.hasExceededBudget()) {
        current = null;
        isRunning = false;
      } else if (current != null) {
        advanceKey(current);
      } else if (remainingPairCount > 0 && !store.isEmpty()) {
        current = openNextKey();
      } else {
        finishSnapshot(output);
      }
    }
    return true;
  }

  private KeyRestatement openNextKey() throws IOException {
    byte[] key = position.cursor() != null ? position.key() : store.findNextKey(position.key());
    if (key == null) {
      // Steps never catch up with a key that each commit changes, but one snapshot can.
      if (!hasFullBudget && position.roundPairCount() <= budgets.restatedPairCount()) {
        hasFullBudget = true;
        remainingPairCount = budgets.restatedPairCount();
      }
      position = Position.START;
      key = store.findNextKey(null);
    }
    return new KeyRestatement(
        keys,
        requireNonNull(key),
        requireNonNull(store.findVersions(key)),
        position.cursor(),
        largeSide.padsOwnRows(),
        limitsOnlyDelay);
  }

  private void advanceKey(KeyRestatement key) throws IOException {
    EncodedRow cursor = null;
    long pairCount = 0;
    if (!key.isFinished() && (remainingPairCount > 0 || !key.canPause())) {
      pairCount = key.pairNextRows(largeSide, remainingPairCount);
      remainingPairCount -= pairCount;
    } else {
      cursor = key.saveProgress();
      current = null;
    }
    position = new Position(key.key, cursor, position.roundPairCount() + pairCount);
  }

  private void finishSnapshot(OperatorOutput output) {
    isRunning = false;
    store.saveHeader(position);
    if (isUnfinished == store.isEmpty()) {
      isUnfinished = !isUnfinished;
      views.forEach(
          view -> output.appendViewError(view, ViewError.RESTATING, isUnfinished ? 1 : -1));
    }
  }
}
