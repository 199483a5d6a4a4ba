package io.snaproll.dataflow;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.DimensionValue;
import io.snaproll.change.EncodedRow;
import io.snaproll.change.ViewError;
import io.snaproll.dataflow.KeyChanges.Delta;
import io.snaproll.schema.BoundOperator;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewPlan;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link ViewPlan.Rank}. For each changed key it reads the first rows in order, numbers
 * them with and without the applied changes, and emits the difference. It stops at the last rank
 * that is needed, or where the two numberings meet again, so the work does not depend on the size
 * of the key.
 *
 * <p>A row whose weight is not positive is absent. So the result is a function of the stored rows,
 * and a snapshot's net output is exact in any order of its changes. It can yield after any row. One
 * thread at a time uses it.
 */
final class RankOperator {
  /** The work of a row beyond its bytes, in the unit of {@link OperatorOutput#recordInput}. */
  private static final int ROW_COST_BYTES = 64;

  /** Numbers one version of a key. The last row has each rank of an interval with one weight. */
  private final class Numbering {
    long rowCount;
    long rank;
    @Nullable EncodedRow firstPeer;
    boolean isComplete;
    boolean exceedsLimit;
    long startRank;
    long endRank;
    long weight;

    void addRow(EncodedRow row, long rowWeight) {
      endRank = startRank;
      if (isComplete || rowWeight <= 0) {
        return;
      }
      boolean numbersRows = plan.function() == ViewPlan.RankFunction.ROW_NUMBER;
      if (numbersRows || !isPeer(firstPeer, row)) {
        rank = plan.function() == ViewPlan.RankFunction.DENSE_RANK ? rank + 1 : rowCount + 1;
        firstPeer = row;
      }
      if (rank > plan.maxRank()) {
        isComplete = true;
        return;
      }
      long neededCount = numbersRows ? Math.min(rowWeight, plan.maxRank() - rowCount) : rowWeight;
      long count = Math.min(neededCount, plan.maxRowCount() - rowCount);
      exceedsLimit = count < neededCount;
      isComplete = count < rowWeight;
      rowCount += count;
      startRank = rank;
      endRank = rank + (numbersRows ? count : 1);
      weight = numbersRows ? 1 : count;
    }

    long getWeight(long rowRank) {
      return rowRank >= startRank && rowRank < endRank ? weight : 0;
    }

    boolean continuesLike(Numbering other) {
      return rowCount == other.rowCount
          && rank == other.rank
          && isComplete == other.isComplete
          && firstPeer != null
          && isPeer(other.firstPeer, firstPeer);
    }
  }

  /** The position in one key. */
  private final class KeyScan {
    final RowTree tree;
    final TreeCursor cursor;
    final List<Delta> deltas;
    final Numbering before = new Numbering();
    final Numbering after = new Numbering();
    int deltaIndex;
    @Nullable EncodedRow nextStoredRow;
    @Nullable EncodedRow row;

    /** The ranks of {@link #row} that are not yet emitted. */
    long nextRank;

    long endRank;

    KeyScan(KeyChanges key) throws IOException {
      tree = key.tree;
      cursor = new TreeCursor(tree);
      nextStoredRow = cursor.readNextRow();
      deltas = key.deltas.stream().sorted((a, b) -> a.row().compareValues(b.row())).toList();
    }

    /** Returns false if no later row has another rank than before. */
    boolean advanceRow() throws IOException {
      Delta delta = deltaIndex < deltas.size() ? deltas.get(deltaIndex) : null;
      if ((before.isComplete && after.isComplete)
          || (delta == null && before.continuesLike(after))) {
        return false;
      }
      EncodedRow stored = nextStoredRow;
      EncodedRow current =
          delta != null && (stored == null || delta.row().compareValues(stored) < 0)
              ? delta.row()
              : stored;
      if (current == null) {
        return false;
      }
      long newWeight = 0;
      if (stored != null && stored.compareValues(current) == 0) {
        newWeight = stored.readWeight();
        nextStoredRow = cursor.readNextRow();
      }
      long oldWeight = newWeight;
      if (delta != null && delta.row().compareValues(current) == 0) {
        oldWeight -= delta.weight();
        deltaIndex++;
      }
      before.addRow(current, oldWeight);
      after.addRow(current, newWeight);
      row = current;
      nextRank = 0;
      endRank = Math.max(before.endRank, after.endRank);
      return true;
    }

    /** Returns the next rank that the row has or had, or {@link #endRank}. */
    long takeRank() {
      long rank = Math.min(findRank(before), findRank(after));
      nextRank = rank + 1;
      return rank;
    }

    private long findRank(Numbering numbering) {
      long rank = Math.max(nextRank, numbering.startRank);
      return rank < numbering.endRank ? rank : endRank;
    }
  }

  private final ViewPlan.Rank plan;
  private final OperatorRows rows;
  private final Map<View, BoundOperator> operatorsByView;
  private final RowDecoder decoder;
  private final int rankColumnIndex;
  private int keyIndex;
  private @Nullable KeyScan scan;

  RankOperator(ViewPlan.Rank plan, OperatorRows rows, Map<View, BoundOperator> operatorsByView) {
    this.operatorsByView = operatorsByView;
    this.plan = plan;
    this.rows = rows;
    decoder = rows.createDecoder(0);
    rankColumnIndex = rows.operator.inputs().getFirst().countColumns();
  }

  /**
   * Continues until {@link OperatorOutput#shouldYield}, and returns whether the effect of {@code
   * slice}, which the trees have already, has reached the output.
   */
  boolean resume(List<KeyChanges> slice, OperatorOutput output) throws IOException {
    while (keyIndex < slice.size()) {
      if (output.shouldYield() || (rows.isFull() && !rows.resumeFlows(output))) {
        return false;
      }
      if (scan == null) {
        scan = new KeyScan(slice.get(keyIndex));
      }
      if (scan.row != null && scan.nextRank < scan.endRank) {
        emitRank(scan, scan.row, output);
      } else if (!scan.advanceRow()) {
        finishKey(scan, output);
      }
    }
    if (!rows.resumeFlows(output)) {
      return false;
    }
    keyIndex = 0;
    return true;
  }

  private void emitRank(KeyScan key, EncodedRow row, OperatorOutput output) {
    output.recordInput(ROW_COST_BYTES + row.countBytes());
    long rank = key.takeRank();
    long weight = key.after.getWeight(rank) - key.before.getWeight(rank);
    if (weight != 0) {
      int rowIndex = rows.openRow();
      decoder.decodeRow(key.tree.rootKey, row, rows.getRows(), rowIndex);
      rows.getRows().setLong(rankColumnIndex, rowIndex, rank);
      rows.addRow(weight, key.tree.rootKey.length + row.countBytes());
    }
  }

  private void finishKey(KeyScan key, OperatorOutput output) {
    if (key.before.exceedsLimit != key.after.exceedsLimit) {
      long weight = key.after.exceedsLimit ? 1 : -1;
      operatorsByView.forEach(
          (view, operator) -> {
            if (operator.shardKeyIndex() < 0) {
              output.appendViewError(view, ViewError.RANK_LIMIT, weight);
            } else {
              output.appendShardValueError(view, decodeKey(key, operator.shardKeyIndex()), weight);
            }
          });
    }
    key.tree.releaseLargeRoot();
    scan = null;
    keyIndex++;
  }

  /**
   * Returns a key column that a flow reads. It decodes into the open row, which it does not keep.
   */
  private DimensionValue decodeKey(KeyScan key, int columnIndex) {
    int rowIndex = rows.openRow();
    RowBatch batch = rows.getRows();
    decoder.decodeRow(key.tree.rootKey, requireNonNull(key.row), batch, rowIndex);
    if (batch.isNull(columnIndex, rowIndex)) {
      return DimensionValue.NULL;
    }
    return rows.operator.inputs().getFirst().fields().get(columnIndex).type().isVarchar()
        ? DimensionValue.ofText(batch.getBytes(columnIndex, rowIndex))
        : DimensionValue.ofNumber(batch.getLong(columnIndex, rowIndex));
  }

  private boolean isPeer(@Nullable EncodedRow peer, EncodedRow row) {
    return peer != null
        && Arrays.equals(
            peer.array,
            peer.valuesOffset,
            decoder.findSortValuesEnd(peer),
            row.array,
            row.valuesOffset,
            decoder.findSortValuesEnd(row));
  }
}
