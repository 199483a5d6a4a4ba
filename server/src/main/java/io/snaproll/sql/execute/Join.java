package io.snaproll.sql.execute;

import io.snaproll.sql.error.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A hash join. It pairs the rows whose keys are equal, and keeps the pairs that satisfy {@code
 * conditions}, which read the left columns and then the right ones. Immutable.
 */
public record Join(
    Operator left,
    Operator right,
    List<Scalar> leftKeys,
    List<Scalar> rightKeys,
    List<Scalar> conditions,
    boolean keepsLeft,
    boolean keepsRight)
    implements Operator {

  /**
   * Beyond this, the written order of the joins is poor, and the engine's planner finds another.
   */
  private static final int MAX_PAIRS_PER_ROW = 64;

  private static final int MIN_PAIR_LIMIT = 1 << 20;

  @Override
  public Batch execute(Execution execution) {
    Batch first = left.execute(execution);
    Batch second = right.execute(execution);
    int leftCount = first.rowCount;
    int totalCount = Batch.checkRowCount((long) leftCount + second.rowCount);
    // The right rows follow the left ones.
    Grouping groups = Grouping.of(List.of(), totalCount, execution);
    int[] candidates = Selections.listAll(second.rowCount, execution);
    for (int i = 0; i < leftKeys.size(); i++) {
      Vector key = rightKeys.get(i).evaluate(second, execution);
      groups =
          groups.refine(
              Grouping.ofPair(leftKeys.get(i).evaluate(first, execution), key, execution),
              execution);
      candidates =
          Selections.compose(
              candidates,
              Selections.findNulls(key.select(candidates, execution), false, execution));
    }
    for (int i = 0; i < candidates.length; i++) {
      candidates[i] += leftCount;
    }
    int[] starts = groups.computeStarts(candidates, execution);
    int[] partners = groups.orderRows(candidates, starts, execution);

    int[] ids = groups.ids();
    long pairCount = 0;
    for (int row = 0; row < leftCount; row++) {
      pairCount += starts[ids[row] + 1] - starts[ids[row]];
    }
    if (pairCount > MIN_PAIR_LIMIT + (long) MAX_PAIRS_PER_ROW * totalCount) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "only the engine joins %d rows to %d pairs".formatted(totalCount, pairCount));
    }
    int[] leftRows = execution.allocateInts(Batch.checkRowCount(pairCount));
    int[] rightRows = execution.allocateInts(leftRows.length);
    for (int row = 0, pair = 0; row < leftCount; row++) {
      for (int i = starts[ids[row]]; i < starts[ids[row] + 1]; i++) {
        leftRows[pair] = row;
        rightRows[pair++] = partners[i] - leftCount;
      }
    }
    Batch pairs =
        first.select(leftRows, execution).appendColumns(second.select(rightRows, execution));
    int[] matches = Filter.findMatches(pairs, conditions, execution);
    return combineRows(
        first,
        second,
        Selections.compose(leftRows, matches.clone()),
        Selections.compose(rightRows, matches),
        execution);
  }

  @Override
  public Operator replaceInputs(UnaryOperator<Operator> replacer) {
    return new Join(
        replacer.apply(left),
        replacer.apply(right),
        leftKeys,
        rightKeys,
        conditions,
        keepsLeft,
        keepsRight);
  }

  /** Keeps the order of the left rows, and then has the right ones without a match. */
  private Batch combineRows(
      Batch first, Batch second, int[] leftMatches, int[] rightMatches, Execution execution) {
    int capacity =
        Batch.checkRowCount(
            (long) leftMatches.length
                + (keepsLeft ? first.rowCount : 0)
                + (keepsRight ? second.rowCount : 0));
    int[] leftRows = execution.allocateInts(capacity);
    int[] rightRows = execution.allocateInts(capacity);
    int[] isRightMatched = execution.allocateInts(second.rowCount);
    int count = 0;
    for (int row = 0, match = 0; row < first.rowCount; row++) {
      int firstMatch = match;
      for (; match < leftMatches.length && leftMatches[match] == row; match++) {
        isRightMatched[rightMatches[match]] = 1;
        leftRows[count] = row;
        rightRows[count++] = rightMatches[match];
      }
      if (keepsLeft && match == firstMatch) {
        leftRows[count] = row;
        rightRows[count++] = -1;
      }
    }
    for (int row = 0; keepsRight && row < second.rowCount; row++) {
      if (isRightMatched[row] == 0) {
        leftRows[count] = -1;
        rightRows[count++] = row;
      }
    }
    return first
        .select(Arrays.copyOf(leftRows, count), execution)
        .appendColumns(second.select(Arrays.copyOf(rightRows, count), execution));
  }
}
