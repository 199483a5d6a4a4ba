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

  private final RowTree tree;

  /** By level, like {@link #nextIndexes}. */
  private final Page[] path;

  private final int[] nextIndexes;
  private List<byte[]> leafKeys = List.of();
  private byte[] @Nullable [] leafValues = {};
  private int nextLeafIndex;
  private int readAheadCount = 1;

  TreeCursor(RowTree tree) throws IOException {
    this.tree = tree;
    Page root = tree.getRoot();
    path = new Page[root.getLevel() + 1];
    nextIndexes = new int[path.length];
    path[root.getLevel()] = root;
    descend(root.getLevel(), null);
  }

  /** Returns null after the last row. */
  @Nullable EncodedRow readNextRow() throws IOException {
    for (int level = 0; level < path.length; level++) {
      if (nextIndexes[level] < path[level].countRows()) {
        EncodedRow row = path[level].getRow(nextIndexes[level]++);
        descend(level, row);
        return row;
      }
    }
    return null;
  }

  private void descend(int parentLevel, @Nullable EncodedRow lowerBound) throws IOException {
    for (int level = parentLevel - 1; level > 0; level--) {
      path[level] = readPage(tree.createPageKey(level, lowerBound), level, null);
      nextIndexes[level] = 0;
    }
    if (parentLevel > 0) {
      if (nextLeafIndex == leafKeys.size()) {
        readLeaves(lowerBound);
      }
      path[0] = readPage(leafKeys.get(nextLeafIndex), 0, leafValues[nextLeafIndex]);
      nextLeafIndex++;
      nextIndexes[0] = 0;
    }
  }

  /** The leaves after the one of {@code lowerBound} are those of the next rows of level 1. */
  private void readLeaves(@Nullable EncodedRow lowerBound) throws IOException {
    leafKeys = new ArrayList<>();
    leafKeys.add(tree.createPageKey(0, lowerBound));
    int endIndex = Math.min(path[1].countRows(), nextIndexes[1] + readAheadCount - 1);
    for (int i = nextIndexes[1], bytes = 0; i < endIndex && bytes < MAX_READ_AHEAD_KEY_BYTES; i++) {
      leafKeys.add(tree.createPageKey(0, path[1].getRow(i)));
      bytes += leafKeys.getLast().length;
    }
    leafValues = tree.layout.pages().store.getShortValues(leafKeys);
    nextLeafIndex = 0;
    readAheadCount = Math.min(MAX_READ_AHEAD_COUNT, 2 * readAheadCount);
  }

  /** A cached page may be newer than {@code storedValue}. */
  private Page readPage(byte[] key, int level, byte @Nullable [] storedValue) throws IOException {
    PageCache pages = tree.layout.pages();
    Page cached = pages.findPage(key);
    return cached != null
        ? cached
        : new Page(key, level, storedValue != null ? storedValue : pages.store.getValue(key));
  }
}
