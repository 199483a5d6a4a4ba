package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the pages that many changes need level by level, so that the reads overlap. */
final class TreePrefetcher {
  private static final class Descent {
    final RowTree tree;
    final EncodedRow row;
    PagePosition position;
    @Nullable EncodedRow lowerBound;

    Descent(RowTree tree, EncodedRow row, PagePosition rootPosition) {
      this.tree = tree;
      this.row = row;
      position = rootPosition;
    }
  }

  private TreePrefetcher() {}

  static void loadRoots(List<RowTree> trees, PageStore store) throws IOException {
    List<byte[]> keys = new ArrayList<>(trees.size());
    trees.forEach(tree -> keys.add(tree.rootKey));
    byte[] @Nullable [] values = store.getShortValues(keys);
    for (int i = 0; i < values.length; i++) {
      if (values[i] != null) {
        trees.get(i).setStoredRoot(values[i]);
      }
    }
  }

  /**
   * Caches the paths of the changes, as far as their pages are short and fit the cache, and sets
   * {@link KeyChanges#rootPositions}. The cache is flushed.
   */
  static void loadPaths(List<KeyChanges> keys, PageCache pages) throws IOException {
    List<Descent> descents = new ArrayList<>();
    for (KeyChanges key : keys) {
      Page root = key.tree.findLoadedRoot();
      if (root != null && root.getLevel() > 0) {
        key.rootPositions = new PagePosition[key.changes.size()];
        for (int i = 0; i < key.rootPositions.length; i++) {
          key.rootPositions[i] = root.searchRow(key.changes.get(i));
          descents.add(new Descent(key.tree, key.changes.get(i), key.rootPositions[i]));
        }
      }
    }
    while (!descents.isEmpty() && !pages.isFull()) {
      descents = descendOneLevel(descents, pages);
    }
  }

  /** Returns the descents that have reached neither a leaf nor a long page. */
  private static List<Descent> descendOneLevel(List<Descent> descents, PageCache pages)
      throws IOException {
    Page[] children = new Page[descents.size()];
    List<Page> newPages = new ArrayList<>(children.length);
    for (int i = 0; i < children.length; i++) {
      Descent descent = descents.get(i);
      EncodedRow previous = descent.position.findPreviousRow();
      descent.lowerBound = previous != null ? previous : descent.lowerBound;
      int level = descent.position.page.getLevel() - 1;
      children[i] =
          pages.reservePage(descent.tree.createPageKey(level, descent.lowerBound), level, newPages);
    }
    readShortPages(newPages, pages);
    List<Descent> unfinished = new ArrayList<>();
    for (int i = 0; i < children.length; i++) {
      if (!children[i].isUnread) {
        Descent descent = descents.get(i);
        PagePosition position = children[i].searchRow(descent.row);
        descent.position.childPosition = position;
        descent.position = position;
        if (children[i].getLevel() > 0) {
          unfinished.add(descent);
        }
      }
    }
    return unfinished;
  }

  private static void readShortPages(List<Page> unreadPages, PageCache pages) throws IOException {
    List<byte[]> keys = new ArrayList<>(unreadPages.size());
    unreadPages.forEach(page -> keys.add(page.key));
    byte[] @Nullable [] values = pages.store.getShortValues(keys);
    for (int i = 0; i < values.length; i++) {
      if (values[i] != null) {
        pages.setStoredValue(unreadPages.get(i), values[i]);
      }
    }
  }
}
