package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and changes one row of a {@link RowTree} at a time. The other methods refer to the last
 * {@link #seekRow}, after which the cache must not be flushed. One thread at a time uses it.
 */
final class TreeEditor {
  private final PageCache pages;

  /** By level: the page that has the row, would have it, or ends just before it. */
  private final Page[] path = new Page[RowTree.MAX_LEVEL_COUNT];

  /** By level: the number of that page's rows before the row. */
  private final int[] indexes = new int[RowTree.MAX_LEVEL_COUNT];

  private int height;

  /** -1 if the tree lacks the row. */
  private int foundLevel;

  TreeEditor(PageCache pages) {
    this.pages = pages;
  }

  /** Returns the stored row that has the values of {@code row}, if any. */
  @Nullable EncodedRow seekRow(RowTree tree, EncodedRow row) throws IOException {
    Page page = tree.getRoot();
    height = page.getLevel();
    foundLevel = -1;
    EncodedRow lowerBound = null;
    for (int level = height; ; level--) {
      int index = page.searchRow(row);
      foundLevel = index >= 0 ? level : foundLevel;
      path[level] = page;
      indexes[level] = index >= 0 ? index : ~index;
      if (level == 0) {
        return foundLevel < 0 ? null : path[foundLevel].getRow(indexes[foundLevel]);
      }
      lowerBound = indexes[level] > 0 ? page.getRow(indexes[level] - 1) : lowerBound;
      page = pages.getPage(tree.createPageKey(level - 1, lowerBound), level - 1);
    }
  }

  @Nullable EncodedRow findPredecessor() {
    for (int level = 0; level <= height; level++) {
      if (indexes[level] > 0) {
        return path[level].getRow(indexes[level] - 1);
      }
    }
    return null;
  }

  @Nullable EncodedRow findSuccessor(RowTree tree, EncodedRow row) throws IOException {
    for (int level = 0; level <= height; level++) {
      boolean isBelow = level < foundLevel;
      Page page = isBelow ? pages.getPage(tree.createPageKey(level, row), level) : path[level];
      int index = isBelow ? 0 : indexes[level] + (level == foundLevel ? 1 : 0);
      if (index < page.countRows()) {
        return page.getRow(index);
      }
    }
    return null;
  }

  /** Replaces or inserts the row, after which only {@link #seekRow} is valid. */
  void putRow(RowTree tree, EncodedRow row) throws IOException {
    if (foundLevel >= 0) {
      replaceRows(foundLevel, 1, row);
    } else if (height > 0) {
      insertAtLevel(tree, row);
    } else {
      replaceRows(0, 0, row);
      if (path[0].countRows() > RowTree.MAX_FLAT_BOUND_COUNT
          && tree.computeLevel(row) > 0
          && findFlatRows(tree) == null) {
        distributeRows(tree, path[0]);
      }
    }
  }

  /** Removes the row, which exists, after which only {@link #seekRow} is valid. */
  void removeRow(RowTree tree, EncodedRow row) throws IOException {
    boolean isBound = foundLevel > 0;
    removeAtLevel(tree, row);
    List<EncodedRow> rows = isBound ? findFlatRows(tree) : null;
    if (rows != null) {
      flattenRows(tree, rows);
    }
  }

  /** Drops the references to pages, which no bound counts. */
  void releasePages() {
    Arrays.fill(path, null);
  }

  /** Returns all rows, or null if the tree must not be flat. */
  private static @Nullable List<EncodedRow> findFlatRows(RowTree tree) throws IOException {
    Page root = tree.getRoot();
    if (root.getLevel() > 0 && root.countRows() > RowTree.MAX_FLAT_BOUND_COUNT) {
      return null;
    }
    List<EncodedRow> rows = new ArrayList<>();
    int boundCount = 0;
    TreeCursor cursor = new TreeCursor(tree);
    for (EncodedRow row; (row = cursor.readNextRow()) != null; rows.add(row)) {
      if (tree.computeLevel(row) > 0 && ++boundCount > RowTree.MAX_FLAT_BOUND_COUNT) {
        return null;
      }
    }
    return rows;
  }

  private void replaceRows(int level, int count, @Nullable EncodedRow row) {
    path[level].replaceRows(indexes[level], indexes[level] + count, row);
    pages.markDirty(path[level]);
  }

  private void insertAtLevel(RowTree tree, EncodedRow row) throws IOException {
    int rowLevel = tree.computeLevel(row);
    if (rowLevel > height) {
      Page root = path[height];
      for (int level = height; level < rowLevel; level++) {
        byte[] value = level == height ? root.getValue() : Page.EMPTY_VALUE;
        pages.createPage(tree.createPageKey(level, null), level, value);
      }
      root.setContent(rowLevel, Page.EMPTY_VALUE);
      var _ = seekRow(tree, row);
    }
    replaceRows(rowLevel, 0, row);
    for (int level = 0; level < rowLevel; level++) {
      byte[] tail = path[level].removeTail(indexes[level]);
      pages.createPage(tree.createPageKey(level, row), level, tail);
      if (tail.length > 0) {
        pages.markDirty(path[level]);
      }
    }
  }

  private void removeAtLevel(RowTree tree, EncodedRow row) throws IOException {
    replaceRows(foundLevel, 1, null);
    for (int level = 0; level < foundLevel; level++) {
      Page following = pages.getPage(tree.createPageKey(level, row), level);
      if (!following.isEmpty()) {
        path[level].appendRows(following);
        pages.markDirty(path[level]);
        clearPage(following);
      }
    }
    Page root = path[height];
    for (int level = height - 1; level >= 0 && root.isEmpty(); level--) {
      Page child = pages.getPage(tree.createPageKey(level, null), level);
      root.setContent(level, child.getValue());
      clearPage(child);
    }
  }

  private void clearPage(Page page) {
    if (!page.isEmpty()) {
      page.setContent(page.getLevel(), Page.EMPTY_VALUE);
      pages.markDirty(page);
    }
  }

  private void distributeRows(RowTree tree, Page root) throws IOException {
    Page flat = Page.ofRoot(root.key, root.getValue());
    clearPage(root);
    for (int i = 0; i < flat.countRows(); i++) {
      var _ = seekRow(tree, flat.getRow(i));
      insertAtLevel(tree, flat.getRow(i));
    }
  }

  private void flattenRows(RowTree tree, List<EncodedRow> rows) throws IOException {
    for (EncodedRow row : rows) {
      var _ = seekRow(tree, row);
      removeAtLevel(tree, row);
    }
    Page root = tree.getRoot();
    rows.forEach(row -> root.replaceRows(root.countRows(), root.countRows(), row));
    pages.markDirty(root);
  }
}
