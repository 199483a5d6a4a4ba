package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the rows of a {@link RowTree} in order, with one page of each level in memory, and reads
 * ever more leaves ahead. It adds nothing to the cache. The tree must not change meanwhile.
 */
final class TreeCursor {
  private static final int MAX_READ_AHEAD_COUNT = 64;
  private static final int MAX_READ_AHEAD_KEY_BYTES = 16 << 10;
  private static final byte[][] NO_VALUES = {};
  private static final int[] NO_OFFSETS = {};

  private final RowTree tree;

  /** The values of the pages of levels 1 and above, like {@link #upperOffsets}. */
  private final byte[][] upperValues;

  private final int[] upperOffsets;
  private byte[] leafValue;
  private int leafOffset = Page.FIRST_ROW_OFFSET;
  private List<byte[]> nextLeafKeys = List.of();
  private byte[] @Nullable [] nextLeafValues = NO_VALUES;
  private int nextLeafIndex;

  TreeCursor(RowTree tree) throws IOException {
    this(tree, null);
  }

  /** Starts after the values of {@code previous}, which the tree need not have. */
  TreeCursor(RowTree tree, @Nullable EncodedRow previous) throws IOException {
    this.tree = tree;
    Page root = tree.getRoot();
    int height = root.getLevel();
    leafValue = root.getValue();
    upperValues = height == 0 ? NO_VALUES : new byte[height][];
    upperOffsets = height == 0 ? NO_OFFSETS : new int[height];
    EncodedRow lowerBound = null;
    for (int level = height; level > 0; level--) {
      byte[] value =
          level == height
              ? root.getValue()
              : readValue(tree.createPageKey(level, lowerBound), null);
      int offset = Page.FIRST_ROW_OFFSET;
      for (; isAtMost(value, offset, previous); offset = lowerBound.end) {
        lowerBound = new EncodedRow(value, offset);
      }
      upperValues[level - 1] = value;
      upperOffsets[level - 1] = offset;
    }
    if (height > 0) {
      descend(1, lowerBound);
    }
    while (isAtMost(leafValue, leafOffset, previous)) {
      leafOffset = EncodedRow.findEnd(leafValue, leafOffset);
    }
  }

  private static boolean isAtMost(byte[] value, int offset, @Nullable EncodedRow bound) {
    return bound != null
        && offset < value.length
        && new EncodedRow(value, offset).compareValues(bound) <= 0;
  }

  /** Returns null after the last row. */
  @Nullable EncodedRow readNextRow() throws IOException {
    if (leafOffset < leafValue.length) {
      EncodedRow row = new EncodedRow(leafValue, leafOffset);
      leafOffset = row.end;
      return row;
    }
    for (int i = 0; i < upperValues.length; i++) {
      if (upperOffsets[i] < upperValues[i].length) {
        EncodedRow row = new EncodedRow(upperValues[i], upperOffsets[i]);
        upperOffsets[i] = row.end;
        descend(i + 1, row);
        return row;
      }
    }
    return null;
  }

  private void descend(int parentLevel, @Nullable EncodedRow lowerBound) throws IOException {
    for (int level = parentLevel - 1; level > 0; level--) {
      upperValues[level - 1] = readValue(tree.createPageKey(level, lowerBound), null);
      upperOffsets[level - 1] = Page.FIRST_ROW_OFFSET;
    }
    if (nextLeafIndex == nextLeafKeys.size()) {
      readLeaves(lowerBound);
    }
    leafValue = readValue(nextLeafKeys.get(nextLeafIndex), nextLeafValues[nextLeafIndex]);
    leafOffset = Page.FIRST_ROW_OFFSET;
    nextLeafIndex++;
  }

  /** The leaves after the one of {@code lowerBound} are those of the next rows of level 1. */
  private void readLeaves(@Nullable EncodedRow lowerBound) throws IOException {
    int maxCount = Math.min(MAX_READ_AHEAD_COUNT, 4 * nextLeafKeys.size());
    nextLeafKeys = new ArrayList<>();
    nextLeafKeys.add(tree.createPageKey(0, lowerBound));
    for (int offset = upperOffsets[0], keyBytes = 0;
        offset < upperValues[0].length
            && nextLeafKeys.size() < maxCount
            && keyBytes < MAX_READ_AHEAD_KEY_BYTES;
        keyBytes += nextLeafKeys.getLast().length) {
      EncodedRow bound = new EncodedRow(upperValues[0], offset);
      nextLeafKeys.add(tree.createPageKey(0, bound));
      offset = bound.end;
    }
    nextLeafValues = tree.layout.pages().store.getShortValues(nextLeafKeys);
    nextLeafIndex = 0;
  }

  /** A cached page may be newer than {@code storedValue}. */
  private byte[] readValue(byte[] key, byte @Nullable [] storedValue) throws IOException {
    PageCache pages = tree.layout.pages();
    Page cached = pages.findPage(key);
    return cached != null
        ? cached.getValue()
        : storedValue != null ? storedValue : pages.store.getValue(key);
  }
}
