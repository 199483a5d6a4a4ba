package io.snaproll.dataflow;

import io.snaproll.change.Accumulators;
import io.snaproll.change.EncodedRow;
import io.snaproll.common.ByteWriter;
import io.snaproll.dataflow.KeyChanges.Delta;
import io.snaproll.schema.Arrangement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the changes of one arrangement in slices, and runs every operator that reads it on each
 * slice, while no other arrangement changes. One thread at a time uses it.
 */
final class ArrangementUpdater {
  /** The work of a row beyond its bytes, in the unit of {@link OperatorOutput#recordInput}. */
  private static final int UPDATE_COST_BYTES = 512;

  /** A delta copies its row out of a larger page, so that a slice does not retain many of those. */
  private static final int MAX_RETAINED_PAGE_BYTES = 4096;

  private final Arrangement arrangement;
  private final byte[] encodedId;
  private final RowTree.Layout layout;
  private final TreeEditor editor;
  private final Accumulators sums;
  private final List<UnaryOperator> unaryOperators = new ArrayList<>();
  private final List<JoinSide> joinSides = new ArrayList<>();
  private final List<ArrangementUpdater> partners = new ArrayList<>();
  private @Nullable ChangeBatch batch;
  private int lastChangeCount;
  private boolean hasBudgetedGroups;
  private List<KeyChanges> slice = List.of();

  /** Counts the unary operators, and then the joins, that have finished {@link #slice}. */
  private int finishedReaderCount;

  ArrangementUpdater(Arrangement arrangement, PageCache pages, TreeEditor editor, int pageBytes) {
    this.arrangement = arrangement;
    this.editor = editor;
    ByteWriter id = new ByteWriter();
    id.writeUnsigned(arrangement.id());
    encodedId = id.toByteArray();
    layout = new RowTree.Layout(pages, pageBytes, 2 * arrangement.accumulatorCount() - 1);
    sums = new Accumulators(arrangement.accumulatorCount());
  }

  void addUnaryOperator(OperatorRows rows) {
    unaryOperators.add(UnaryOperator.create(rows, editor));
  }

  void addJoin(
      OperatorRows rows, int inputIndex, ArrangementUpdater partner, @Nullable PairBudget budget) {
    if (!partners.contains(partner)) {
      partners.add(partner);
    }
    joinSides.add(new JoinSide(rows, inputIndex, partners.indexOf(partner), budget));
    hasBudgetedGroups |= budget != null && arrangement.isGrouped();
  }

  /** Returns whether the rows are groups, and a join with a budget reads them. */
  boolean hasBudgetedGroups() {
    return hasBudgetedGroups;
  }

  /** Returns a buffer for the accumulators of one row. */
  Accumulators getSums() {
    return sums;
  }

  /** Returns the batch that {@link #resume} will apply, whose bytes are in {@code arrays}. */
  ChangeBatch getBatch(List<byte[]> arrays) {
    if (batch == null) {
      batch = new ChangeBatch(arrays, lastChangeCount + lastChangeCount / 4);
    }
    return batch;
  }

  /** Continues until {@link OperatorOutput#shouldYield}, and returns whether it has finished. */
  boolean resume(OperatorOutput output) throws IOException {
    while (batch != null) {
      if (!resumeReaders(output)) {
        return false;
      }
      if (batch.isExhausted()) {
        lastChangeCount = batch.countChanges();
        batch = null;
      } else if (output.shouldYield()) {
        return false;
      } else {
        slice = batch.takeSlice(layout, sums);
        applySlice(output);
      }
    }
    return true;
  }

  private boolean resumeReaders(OperatorOutput output) throws IOException {
    int unaryCount = unaryOperators.size();
    for (; !slice.isEmpty() && finishedReaderCount < unaryCount + joinSides.size(); ) {
      boolean isFinished =
          finishedReaderCount < unaryCount
              ? unaryOperators.get(finishedReaderCount).output.resumeFlows(output)
              : joinSides.get(finishedReaderCount - unaryCount).resume(slice, output);
      if (!isFinished) {
        return false;
      }
      finishedReaderCount++;
    }
    slice = List.of();
    finishedReaderCount = 0;
    return true;
  }

  private void applySlice(OperatorOutput output) throws IOException {
    if (slice.isEmpty()) {
      return;
    }
    PageCache pages = layout.pages();
    TreePrefetcher.loadRoots(openTrees(), pages.store);
    TreePrefetcher.loadPaths(slice, pages);
    for (KeyChanges key : slice) {
      for (EncodedRow change : key.changes) {
        output.recordInput(UPDATE_COST_BYTES + key.tree.rootKey.length + change.countBytes());
        applyChange(key, change);
        pages.flushIfFull();
      }
      key.tree.releaseLargeRoot();
    }
    pages.flush();
    editor.releasePages();
  }

  private List<RowTree> openTrees() {
    List<RowTree> trees = new ArrayList<>(slice.size() * (1 + partners.size()));
    for (KeyChanges key : slice) {
      trees.add(key.tree);
      if (!partners.isEmpty()) {
        key.partnerTrees = new RowTree[partners.size()];
        for (int i = 0; i < partners.size(); i++) {
          key.partnerTrees[i] = partners.get(i).openTree(key.tree.rootKey, encodedId.length);
          trees.add(key.partnerTrees[i]);
        }
      }
    }
    return trees;
  }

  /** Returns this arrangement's tree for the key that starts at {@code keyOffset}. */
  private RowTree openTree(byte[] otherRootKey, int keyOffset) {
    int keyLength = otherRootKey.length - keyOffset;
    byte[] rootKey = Arrays.copyOf(encodedId, encodedId.length + keyLength);
    System.arraycopy(otherRootKey, keyOffset, rootKey, encodedId.length, keyLength);
    return new RowTree(layout, rootKey);
  }

  private void applyChange(KeyChanges key, EncodedRow change) throws IOException {
    EncodedRow oldRow = editor.seekRow(key.tree, change);
    EncodedRow newRow = change;
    if (oldRow != null) {
      sums.setSums(oldRow);
      sums.addSums(change);
      newRow = sums.createRow(change);
    }
    int presence = oldRow == null ? 1 : newRow == null ? -1 : 0;
    boolean needsNeighbors = presence != 0 && !arrangement.isGrouped() && !unaryOperators.isEmpty();
    EncodedRow predecessor = needsNeighbors ? editor.findPredecessor() : null;
    EncodedRow successor = needsNeighbors ? editor.findSuccessor(key.tree, change) : null;
    if (newRow == null) {
      editor.removeRow(key.tree, change);
    } else {
      editor.putRow(key.tree, newRow);
    }
    if (arrangement.isGrouped()) {
      addGroupDeltas(key, findVisibleRow(oldRow), findVisibleRow(newRow));
    } else {
      addDelta(key, new Delta(change, change.readWeight(), presence), predecessor, successor);
    }
  }

  private static @Nullable EncodedRow findVisibleRow(@Nullable EncodedRow row) {
    return row == null || row.hasZeroCount() ? null : row;
  }

  private void addGroupDeltas(
      KeyChanges key, @Nullable EncodedRow oldRow, @Nullable EncodedRow newRow) throws IOException {
    if (oldRow != null && newRow != null && arrangement.measures().isEmpty()) {
      return;
    }
    if (oldRow != null) {
      boolean isInLargePage = oldRow.array.length > MAX_RETAINED_PAGE_BYTES;
      addDelta(key, new Delta(isInLargePage ? oldRow.copyRow() : oldRow, -1, -1), null, null);
    }
    if (newRow != null) {
      addDelta(key, new Delta(newRow, 1, 1), null, null);
    }
  }

  private void addDelta(
      KeyChanges key, Delta delta, @Nullable EncodedRow predecessor, @Nullable EncodedRow successor)
      throws IOException {
    if (!joinSides.isEmpty()) {
      key.deltas.add(delta);
    }
    for (int i = 0; i < unaryOperators.size(); i++) {
      unaryOperators.get(i).applyDelta(key.tree, delta, predecessor, successor);
    }
  }
}
