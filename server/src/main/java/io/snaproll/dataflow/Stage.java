package io.snaproll.dataflow;

import io.snaproll.change.RowChange;
import io.snaproll.schema.BoundOperator;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operators of one stage on one bucket's state. It collects row changes into a batch, and
 * sums the weights of equal rows, so an amendment that leaves the arranged columns alone costs
 * nothing further. The output, and its order, is a function of the sequence of calls to {@link
 * #addChanges} and {@link #closeBatch}. One thread at a time uses it.
 */
public final class Stage {
  private static final int CHANGE_OVERHEAD_BYTES = 80;

  private record ViewJoin(View view, BoundOperator join) {}

  private final PageStore store;
  private final long maxBatchBytes;
  private final Int2ObjectMap<ViewJoin> joinsByArrangementId = new Int2ObjectOpenHashMap<>();
  private List<RowChange> openBatch = new ArrayList<>();
  private long openBatchBytes;
  private List<RowChange> closedBatch = List.of();
  private int nextChangeIndex;
  private @Nullable JoinInput currentInput;

  /** The changes of any other view than {@code views} are dropped. */
  public Stage(List<View> views, int stage, PageStore store, long maxBatchBytes) {
    this.maxBatchBytes = maxBatchBytes;
    this.store = store;
    for (View view : views) {
      for (BoundOperator join : view.operators()) {
        if (join.stage() == stage) {
          joinsByArrangementId.put(join.inputs().getFirst().id(), new ViewJoin(view, join));
          joinsByArrangementId.put(join.inputs().getLast().id(), new ViewJoin(view, join));
        }
      }
    }
  }

  /** Adds the records of {@code destinationId}. {@link #resume} must have returned true. */
  public void addChanges(byte[] changes, int destinationId) {
    RowChange.readAll(changes, destinationId, this::addChange);
    if (openBatchBytes >= maxBatchBytes) {
      closeBatch();
    }
  }

  /** Hands the changes so far to {@link #resume}, which must have returned true. */
  public void closeBatch() {
    closedBatch = sumWeights(openBatch);
    nextChangeIndex = 0;
    openBatch = new ArrayList<>();
    openBatchBytes = 0;
  }

  /**
   * Continues the closed batch until {@link OperatorOutput#shouldYield}, and returns whether it has
   * finished.
   */
  public boolean resume(OperatorOutput output) throws IOException {
    while (currentInput != null || nextChangeIndex < closedBatch.size()) {
      if (currentInput == null) {
        currentInput = openNextInput();
      }
      if (!currentInput.resume(output)) {
        return false;
      }
      currentInput = null;
    }
    closedBatch = List.of();
    return true;
  }

  private void addChange(RowChange change) {
    if (joinsByArrangementId.containsKey(change.arrangementId())) {
      openBatch.add(change);
      openBatchBytes += CHANGE_OVERHEAD_BYTES + change.key().length + change.values().length;
    }
  }

  private JoinInput openNextInput() {
    int startIndex = nextChangeIndex;
    int arrangementId = closedBatch.get(startIndex).arrangementId();
    while (nextChangeIndex < closedBatch.size()
        && closedBatch.get(nextChangeIndex).arrangementId() == arrangementId) {
      nextChangeIndex++;
    }
    ViewJoin target = joinsByArrangementId.get(arrangementId);
    return new JoinInput(
        target.view(), target.join(), store, closedBatch.subList(startIndex, nextChangeIndex));
  }

  /** Sorts {@code changes}, and returns one for each row whose weights do not cancel. */
  private static List<RowChange> sumWeights(List<RowChange> changes) {
    changes.sort(RowChange.ORDER);
    List<RowChange> sums = new ArrayList<>(changes.size());
    for (RowChange change : changes) {
      if (sums.isEmpty() || RowChange.ORDER.compare(sums.getLast(), change) != 0) {
        sums.add(change);
        continue;
      }
      long weight = sums.removeLast().weight() + change.weight();
      if (weight != 0) {
        sums.add(new RowChange(change.arrangementId(), change.key(), change.values(), weight));
      }
    }
    return sums;
  }
}
