package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and changes one row of a {@link RowTree} at a time. The other methods refer to the last
 * {@link #seekRow}, after which the cache must not be flushed. One thread at a time uses it.
 */
final class TreeEditor {
  private final PageCache pages;

  /** By level: in the page that has the row, would have it, or ends just before it. */
  private PagePosition[] path = {};

  private int height;

  /** -1 if the tree lacks the row. */
  private int foundLevel;

  private int foundEnd;

  TreeEditor(PageCache pages) {
    this.pages = pages;
  }

  /** Returns the stored row that has the values of {@code row}, if any. */
  @Nullable EncodedRow seekRow(RowTree tree, EncodedRow row) throws IOException {
    return seekRow(tree, row, null);
  }

  /** Repeats only those searches of an earlier descent from {@code rootPosition} that are stale. */
  @Nullable EncodedRow seekRow(RowTree tree, EncodedRow row, @Nullable PagePosition rootPosition)
      throws IOException {
    Page page = tree.getRoot();
    height = page.getLevel();
    path = height < path.length ? path : new PagePosition[height + 1];
    foundLevel = -1;
    EncodedRow found = null;
    PagePosition earlier = rootPosition;
    for (int level = height; ; level--) {
      PagePosition position =
          earlier != null && earlier.isValidIn(page) ? earlier : page.searchRow(row);
      path[level] = position;
      if (position.isFound) {
        found = new EncodedRow(page.getValue(), position.offset);
        foundLevel = level;
        foundEnd = found.end;
      }
      if (level == 0) {
        return found;
      }
      PagePosition child = position.childPosition;
      page =
          child != null && child.page.cachedBytes > 0
              ? child.page
              : pages.getPage(tree.createPageKey(level - 1, findPreviousRow(level)), level - 1);
      earlier = earlier == null ? null : earlier.childPosition;
    }
  }

  @Nullable EncodedRow findPredecessor() {
    return findPreviousRow(0);
  }

  @Nullable EncodedRow findSuccessor(RowTree tree, EncodedRow row) throws IOException {
    EncodedRow next = null;
    for (int level = 0; level <= height && next == null; level++) {
      next =
          level < foundLevel
              ? pages.getPage(tree.createPageKey(level, row), level).findRow(Page.FIRST_ROW_OFFSET)
              : path[level].page.findRow(level == foundLevel ? foundEnd : path[level].offset);
    }
    return next;
  }

  /** Replaces or inserts the row, after which only {@link #seekRow} is valid. */
  void putRow(RowTree tree, EncodedRow row) throws IOException {
    if (foundLevel >= 0) {
      replaceRows(foundLevel, foundEnd, row);
    } else if (height > 0) {
      insertAtLevel(tree, row);
    } else {
      boolean wasEmpty = path[0].page.isEmpty();
      replaceRows(0, path[0].offset, row);
      if (!wasEmpty && tree.computeLevel(row) > 0 && findFlatRows(tree) == null) {
        distributeRows(tree, path[0].page);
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
    path = new PagePosition[0];
  }

  /** Returns the last row before the sought one that has at least {@code minLevel}, if any. */
  private @Nullable EncodedRow findPreviousRow(int minLevel) {
    EncodedRow previous = null;
    for (int level = minLevel; level <= height && previous == null; level++) {
      previous = path[level].findPreviousRow();
    }
    return previous;
  }

  /** Returns all rows, or null if the tree must not be flat. */
  private static @Nullable List<EncodedRow> findFlatRows(RowTree tree) throws IOException {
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

  private void replaceRows(int level, int endOffset, @Nullable EncodedRow row) {
    path[level].page.replaceRows(path[level].offset, endOffset, row);
    pages.markDirty(path[level].page);
  }

  private void insertAtLevel(RowTree tree, EncodedRow row) throws IOException {
    int rowLevel = tree.computeLevel(row);
    if (rowLevel > height) {
      Page root = path[height].page;
      for (int level = height; level < rowLevel; level++) {
        byte[] value = level == height ? root.getValue() : Page.EMPTY_VALUE;
        pages.createPage(tree.createPageKey(level, null), level, value);
      }
      root.setContent(rowLevel, Page.EMPTY_VALUE);
      var _ = seekRow(tree, row);
    }
    replaceRows(rowLevel, path[rowLevel].offset, row);
    for (int level = 0; level < rowLevel; level++) {
      byte[] tail = path[level].page.removeTail(path[level].offset);
      pages.createPage(tree.createPageKey(level, row), level, tail);
      if (tail.length > 0) {
        pages.markDirty(path[level].page);
      }
    }
  }

  private void removeAtLevel(RowTree tree, EncodedRow row) throws IOException {
    replaceRows(foundLevel, foundEnd, null);
    for (int level = 0; level < foundLevel; level++) {
      Page following = pages.getPage(tree.createPageKey(level, row), level);
      if (!following.isEmpty()) {
        path[level].page.appendRows(following);
        pages.markDirty(path[level].page);
        clearPage(following);
      }
    }
    Page root = path[height].page;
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
    for (EncodedRow row = flat.findRow(Page.FIRST_ROW_OFFSET);
        row != null;
        row = flat.findRow(row.end)) {
      var _ = seekRow(tree, row);
      insertAtLevel(tree, row);
    }
  }

  private void flattenRows(RowTree tree, List<EncodedRow> rows) throws IOException {
    for (EncodedRow row : rows) {
      var _ = seekRow(tree, row);
      removeAtLevel(tree, row);
    }
    Page root = tree.getRoot();
    rows.forEach(row -> root.replaceRows(root.getEndOffset(), root.getEndOffset(), row));
    pages.markDirty(root);
  }
}
