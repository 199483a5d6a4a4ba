package io.snaproll.dataflow;

import io.snaproll.change.ViewError;
import io.snaproll.schema.BoundOperator;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SharedFlow;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The weighted rows that one operator has computed, and the flows that take them to their targets.
 * It can yield after any row and flow. One thread at a time uses it.
 */
final class OperatorRows {
  /** Small, because each operator of each bucket retains arrays of this length. */
  private static final int MAX_ROW_COUNT = 60;

  private static final int MAX_SIZE_BYTES = 64 << 10;

  /** The work of an evaluation, in the unit of {@link OperatorOutput#recordInput}. */
  private static final int EVALUATION_COST_BYTES = 64;

  final BoundOperator operator;

  /** Those that have the operator. */
  final List<View> views;

  private final List<SharedFlow> flows;
  private final Contribution[] contributions;
  private final RowBatch rows;
  private final LongArrayList weights = new LongArrayList();
  private @Nullable PairBudget budget;
  private int sizeBytes;
  private int flowIndex;
  private int rowIndex;

  /** What is left of the current row's weight, if the output took only a part. */
  private long remainingWeight;

  OperatorRows(BoundOperator operator, List<View> views, List<SharedFlow> flows) {
    this.operator = operator;
    this.views = views;
    this.flows = flows;
    contributions =
        flows.stream()
            .map(flow -> new Contribution(flow.projection()))
            .toArray(Contribution[]::new);
    rows = new RowBatch(operator.rows());
  }

  void setBudget(PairBudget operatorBudget) {
    budget = operatorBudget;
  }

  boolean readsColumn(int columnIndex) {
    return operator.condition().readsColumn(columnIndex)
        || flows.stream().anyMatch(flow -> flow.projection().readsColumn(columnIndex));
  }

  RowDecoder createDecoder(int inputIndex) {
    int firstColumnIndex = inputIndex == 0 ? 0 : operator.inputs().getFirst().countColumns();
    return new RowDecoder(operator.inputs().get(inputIndex), firstColumnIndex, this::readsColumn);
  }

  RowBatch getRows() {
    return rows;
  }

  /** Returns the index of the next row, in which the caller sets every column that is read. */
  int openRow() {
    return rows.rowCount() > weights.size() ? weights.size() : rows.addRow();
  }

  /** Keeps the open row, whose encoded form has {@code rowBytes}. */
  void addRow(long weight, int rowBytes) {
    weights.add(weight);
    sizeBytes += rowBytes;
  }

  boolean isFull() {
    return weights.size() >= MAX_ROW_COUNT || sizeBytes >= MAX_SIZE_BYTES;
  }

  /**
   * Passes the rows on until {@link OperatorOutput#shouldYield}, and returns whether none is left.
   * No row may be added in between.
   */
  boolean resumeFlows(OperatorOutput output) throws IOException {
    for (; flowIndex < flows.size(); flowIndex++, rowIndex = 0) {
      while (rowIndex < weights.size()) {
        if (output.shouldYield()) {
          return false;
        }
        boolean isFirstPart = remainingWeight == 0;
        appendRow(flows.get(flowIndex), contributions[flowIndex], output);
        if (isFirstPart && remainingWeight != 0 && !tryAddRemainingParts(output)) {
          remainingWeight = 0;
        }
        rowIndex += remainingWeight == 0 ? 1 : 0;
      }
      contributions[flowIndex].releaseTexts();
    }
    rows.clear();
    weights.clear();
    sizeBytes = 0;
    flowIndex = 0;
    return true;
  }

  /** Counts them after the first, so that a row beyond the budget emits no other. */
  private boolean tryAddRemainingParts(OperatorOutput output) throws IOException {
    long partWeight = weights.getLong(rowIndex) - remainingWeight;
    return budget == null
        || budget.tryAddWeightParts(Math.ceilDiv(remainingWeight, partWeight), output);
  }

  private void appendRow(SharedFlow flow, Contribution contribution, OperatorOutput output) {
    output.recordInput(EVALUATION_COST_BYTES);
    Projection projection = flow.projection();
    long weight = remainingWeight != 0 ? remainingWeight : weights.getLong(rowIndex);
    switch (projection.evaluateWithErrors(rows, rowIndex, contribution)) {
      case ACCEPTED ->
          remainingWeight =
              weight - output.append(flow.views().getFirst(), projection, contribution, weight);
      case FAILED ->
          flow.views().forEach(view -> output.appendViewError(view, ViewError.OVERFLOW, weight));
      case DROPPED -> {}
    }
  }
}
