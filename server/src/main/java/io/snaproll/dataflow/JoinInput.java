package io.snaproll.dataflow;

import io.snaproll.change.ArrangedRows;
import io.snaproll.change.RowChange;
import io.snaproll.dataflow.RowTree.WeightedRow;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.BoundOperator;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies changes to one input of a join: it adds them to that input's arrangement, and pairs them
 * with the other arrangement's current rows. Since the inputs take turns, a pair whose rows both
 * change in one snapshot counts once. It can yield after any pair, so a key may have any number of
 * rows. One thread at a time uses it.
 */
final class JoinInput {
  /** Bounds the pages that are in memory at once. */
  private static final int MAX_SLICE_ROW_COUNT = 128;

  private static final int MAX_SLICE_BYTES = 64 << 10;

  /** The work of a row beyond its bytes, in the unit of {@link OperatorOutput#recordInput}. */
  private static final int UPDATE_COST_BYTES = 1024;

  private static final int PAIR_COST_BYTES = 128;

  /** The changes of one key, and that key's rows in the other arrangement. */
  private record KeyChanges(byte[] key, List<WeightedRow> rows, RowTree otherRows) {}

  private record Side(Arrangement arrangement, ArrangedRows codec, int firstColumnIndex) {
    Side(Arrangement arrangement, int firstColumnIndex) {
      this(
          arrangement,
          new ArrangedRows(arrangement.fields(), arrangement.keyColumnCount()),
          firstColumnIndex);
    }
  }

  private final View view;
  private final BoundOperator join;
  private final PageStore store;
  private final Side own;
  private final Side other;
  private final RowBatch pair;
  private final Contribution contribution;
  private final List<RowChange> changes;
  private int nextChangeIndex;
  private List<KeyChanges> slice = List.of();
  private int keyIndex;
  private RowTree.@Nullable Cursor otherRows;
  private @Nullable WeightedRow otherRow;
  private int rowIndex;

  /** What is left of the current pair's weight, if the output took only a part. */
  private long remainingWeight;

  /** {@code changes} are of one input, in {@link RowChange#ORDER}, and have distinct rows. */
  JoinInput(View view, BoundOperator join, PageStore store, List<RowChange> changes) {
    this.view = view;
    this.join = join;
    this.store = store;
    this.changes = changes;
    Side left = new Side(join.inputs().getFirst(), 0);
    Side right = new Side(join.inputs().getLast(), join.inputs().getFirst().fields().size());
    boolean isLeft = changes.getFirst().arrangementId() == join.inputs().getFirst().id();
    own = isLeft ? left : right;
    other = isLeft ? right : left;
    pair = new RowBatch(join.flows().getFirst().input(), 1);
    var _ = pair.addRow();
    contribution = new Contribution(join.flows().getFirst());
  }

  /** Continues until {@link OperatorOutput#shouldYield}, and returns whether it has finished. */
  boolean resume(OperatorOutput output) throws IOException {
    while (!output.shouldYield()) {
      if (keyIndex < slice.size()) {
        keyIndex += resumePairs(slice.get(keyIndex), output) ? 1 : 0;
      } else if (nextChangeIndex < changes.size()) {
        slice = storeNextSlice(output);
        keyIndex = 0;
      } else {
        return true;
      }
    }
    return false;
  }

  private List<KeyChanges> storeNextSlice(OperatorOutput output) throws IOException {
    List<byte[]> keys = new ArrayList<>();
    List<List<WeightedRow>> rowsByKey = new ArrayList<>();
    int endIndex = Math.min(changes.size(), nextChangeIndex + MAX_SLICE_ROW_COUNT);
    for (int sizeBytes = 0; nextChangeIndex < endIndex && sizeBytes < MAX_SLICE_BYTES; ) {
      RowChange change = changes.get(nextChangeIndex++);
      if (keys.isEmpty() || !Arrays.equals(keys.getLast(), change.key())) {
        keys.add(change.key());
        rowsByKey.add(new ArrayList<>());
      }
      rowsByKey.getLast().add(new WeightedRow(change.values(), change.weight()));
      sizeBytes += change.key().length + change.values().length;
      output.recordInput(UPDATE_COST_BYTES + change.key().length + change.values().length);
    }
    List<RowTree> ownTrees = openTrees(own, keys);
    List<RowTree> otherTrees = openTrees(other, keys);
    List<KeyChanges> result = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      ownTrees.get(i).addRows(rowsByKey.get(i));
      result.add(new KeyChanges(keys.get(i), rowsByKey.get(i), otherTrees.get(i)));
    }
    return result;
  }

  private List<RowTree> openTrees(Side side, List<byte[]> keys) throws IOException {
    List<byte[]> rootKeys =
        keys.stream().map(key -> RowTree.encodeRootKey(side.arrangement().id(), key)).toList();
    List<byte[]> rootValues = store.getAll(rootKeys);
    List<RowTree> trees = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      trees.add(new RowTree(store, rootKeys.get(i), rootValues.get(i)));
    }
    return trees;
  }

  /** Returns whether every pair of the key has reached the output. */
  private boolean resumePairs(KeyChanges key, OperatorOutput output) throws IOException {
    if (otherRows == null) {
      otherRows = key.otherRows().openCursor();
      otherRow = otherRows.readNextRow();
      if (otherRow != null) {
        own.codec().decodeKey(key.key(), pair, own.firstColumnIndex());
        other.codec().decodeKey(key.key(), pair, other.firstColumnIndex());
      }
    }
    for (; otherRow != null; otherRow = otherRows.readNextRow(), rowIndex = 0) {
      other.codec().decodeValues(otherRow.row(), pair, other.firstColumnIndex());
      while (rowIndex < key.rows().size()) {
        if (output.shouldYield()) {
          return false;
        }
        appendPair(key.rows().get(rowIndex), otherRow, output);
        rowIndex += remainingWeight == 0 ? 1 : 0;
      }
    }
    otherRows = null;
    return true;
  }

  private void appendPair(WeightedRow row, WeightedRow matchingRow, OperatorOutput output) {
    output.recordInput(PAIR_COST_BYTES + row.row().length + matchingRow.row().length);
    own.codec().decodeValues(row.row(), pair, own.firstColumnIndex());
    if (join.flows().getFirst().evaluate(pair, 0, contribution)) {
      long weight =
          remainingWeight != 0
              ? remainingWeight
              : Math.multiplyExact(row.weight(), matchingRow.weight());
      remainingWeight = weight - output.append(view, join.flows().getFirst(), contribution, weight);
    }
  }
}
