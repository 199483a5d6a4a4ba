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

  /** Reads the deltas of a slice, once its trees have them all. */
  private interface SliceReader {
    /** Returns false if it has yielded, and must be called again with the same slice. */
    boolean resume(List<KeyChanges> slice, OperatorOutput output) throws IOException;
  }

  private final Arrangement arrangement;
  private final byte[] encodedId;
  private final RowTree.Layout layout;
  private final TreeEditor editor;
  private final Accumulators sums;
  private final List<UnaryOperator> unaryOperators = new ArrayList<>();

  /** The sides of joins, and the ranks. */
  private final List<SliceReader> sliceReaders = new ArrayList<>();

  private final List<ArrangementUpdater> partners = new ArrayList<>();

  /** Those whose {@link RowTree#isLarge} has changed in this snapshot. */
  private final KeyHashes resizedKeys = new KeyHashes();

  private @Nullable ChangeBatch batch;
  private int lastChangeCount;
  private long keyCount;
  private long rowCount;
  private long sizeBytes;
  private boolean sumsGroups;
  private List<KeyChanges> slice = List.of();

  /** Counts the unary operators, and then the slice readers, that have finished {@link #slice}. */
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

  void addRank(RankOperator rank) {
    sliceReaders.add(rank::resume);
  }

  /** Returns the index of {@code partner} in {@link KeyChanges#partnerTrees}. */
  int addPartner(ArrangementUpdater partner) {
    if (!partners.contains(partner)) {
      partners.add(partner);
    }
    return partners.indexOf(partner);
  }

  void addJoin(JoinSide side, boolean joinSumsGroups) {
    sliceReaders.add(side::resume);
    sumsGroups |= joinSumsGroups && arrangement.isGrouped();
  }

  /** Returns whether its changes go through {@link PendingGroups}. */
  boolean sumsGroups() {
    return sumsGroups;
  }

  int getArrangementId() {
    return arrangement.id();
  }

  ArrangementSize getSize() {
    return new ArrangementSize(keyCount, rowCount, sizeBytes);
  }

  void setSize(ArrangementSize size) {
    keyCount = size.keyCount();
    rowCount = size.rowCount();
    sizeBytes = size.sizeBytes();
  }

  void beginSnapshot() {
    resizedKeys.removeAll();
  }

  /** Returns {@link RowTree#isLarge} as of the start of the snapshot. */
  boolean wasLarge(RowTree tree) throws IOException {
    return tree.isLarge() != resizedKeys.containsKey(tree.rootKey);
  }

  /** Returns the root key of one of its trees, without the id. */
  byte[] copyKey(RowTree tree) {
    return Arrays.copyOfRange(tree.rootKey, encodedId.length, tree.rootKey.length);
  }

  long readWeight(EncodedRow row) {
    return RowDecoder.readWeight(arrangement, row);
  }

  KeyVersion readVersion(RowTree tree, List<Delta> undoneDeltas) throws IOException {
    return KeyVersion.read(arrangement, tree, undoneDeltas);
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
    for (; !slice.isEmpty() && finishedReaderCount < unaryCount + sliceReaders.size(); ) {
      boolean isFinished =
          finishedReaderCount < unaryCount
              ? unaryOperators.get(finishedReaderCount).output.resumeFlows(output)
              : sliceReaders.get(finishedReaderCount - unaryCount).resume(slice, output);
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
      boolean wasLarge = key.tree.isLarge();
      countKey(key.tree, -1);
      for (int i = 0; i < key.changes.size(); i++) {
        EncodedRow change = key.changes.get(i);
        output.recordInput(UPDATE_COST_BYTES + key.tree.rootKey.length + change.countBytes());
        applyChange(key, change, key.rootPositions == null ? null : key.rootPositions[i]);
        pages.flushIfFull();
      }
      if (key.tree.isLarge() != wasLarge && !partners.isEmpty()) {
        resizedKeys.toggleKey(key.tree.rootKey);
      }
      countKey(key.tree, 1);
      key.rootPositions = null;
      key.tree.releaseLargeRoot();
    }
    pages.flush();
    editor.releasePages();
  }

  private void countKey(RowTree tree, int sign) throws IOException {
    if (!tree.getRoot().isEmpty()) {
      keyCount += sign;
      sizeBytes += (long) sign * tree.rootKey.length;
    }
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
  RowTree openTree(byte[] otherRootKey, int keyOffset) {
    int keyLength = otherRootKey.length - keyOffset;
    byte[] rootKey = Arrays.copyOf(encodedId, encodedId.length + keyLength);
    System.arraycopy(otherRootKey, keyOffset, rootKey, encodedId.length, keyLength);
    return new RowTree(layout, rootKey);
  }

  private void applyChange(KeyChanges key, EncodedRow change, @Nullable PagePosition rootPosition)
      throws IOException {
    EncodedRow oldRow = editor.seekRow(key.tree, change, rootPosition);
    EncodedRow newRow = change;
    if (oldRow != null) {
      sums.setSums(oldRow);
      sums.addSums(change);
      newRow = sums.createRow(change);
    }
    int presence = oldRow == null ? 1 : newRow == null ? -1 : 0;
    rowCount += presence;
    sizeBytes +=
        (newRow == null ? 0 : newRow.countBytes()) - (oldRow == null ? 0 : oldRow.countBytes());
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
    if (!sliceReaders.isEmpty()) {
      key.deltas.add(delta);
    }
    for (int i = 0; i < unaryOperators.size(); i++) {
      unaryOperators.get(i).applyDelta(key.tree, delta, predecessor, successor);
    }
  }
}
