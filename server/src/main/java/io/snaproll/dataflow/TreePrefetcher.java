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
    Page page;
    int childIndex;
    @Nullable EncodedRow lowerBound;

    Descent(RowTree tree, EncodedRow row, Page root) {
      this.tree = tree;
      this.row = row;
      page = root;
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

  /** Caches the paths of the changes, as far as their pages are short. The cache is flushed. */
  static void loadPaths(List<KeyChanges> keys, PageCache pages) throws IOException {
    List<Descent> descents = new ArrayList<>();
    for (KeyChanges key : keys) {
      Page root = key.tree.findLoadedRoot();
      if (root != null && root.getLevel() > 0) {
        for (EncodedRow change : key.changes) {
          descents.add(new Descent(key.tree, change, root));
        }
      }
    }
    while (!descents.isEmpty()) {
      descents = loadNextPages(descents, pages);
    }
  }

  /** Returns the descents that have not reached a leaf. */
  private static List<Descent> loadNextPages(List<Descent> descents, PageCache pages)
      throws IOException {
    List<Descent> waiting = new ArrayList<>();
    List<byte[]> pageKeys = new ArrayList<>();
    for (Descent descent : descents) {
      byte[] key = findMissingPage(descent, pages);
      if (key != null) {
        waiting.add(descent);
        pageKeys.add(key);
      }
    }
    if (waiting.isEmpty()) {
      return waiting;
    }
    List<Descent> unfinished = new ArrayList<>();
    byte[] @Nullable [] values = pages.store.getShortValues(pageKeys);
    for (int i = 0; i < values.length; i++) {
      Descent descent = waiting.get(i);
      if (values[i] != null) {
        Page child = pages.addPage(pageKeys.get(i), descent.page.getLevel() - 1, values[i]);
        descent.page.linkChild(descent.childIndex, child);
        descent.page = child;
        if (descent.page.getLevel() > 0) {
          unfinished.add(descent);
        }
      }
    }
    return unfinished;
  }

  /** Follows the cached pages, and returns the key of the first other one, if any. */
  private static byte @Nullable [] findMissingPage(Descent descent, PageCache pages) {
    while (descent.page.getLevel() > 0) {
      Page page = descent.page;
      var _ = page.searchRow(descent.row);
      EncodedRow previous = page.findPreviousRow();
      descent.lowerBound = previous != null ? previous : descent.lowerBound;
      Page child = page.findLinkedChild();
      if (child == null) {
        byte[] key = descent.tree.createPageKey(page.getLevel() - 1, descent.lowerBound);
        // Only an earlier slice can have cached a leaf, and its flush has evicted it.
        child = page.getLevel() == 1 ? null : pages.findPage(key);
        if (child == null) {
          descent.childIndex = page.getSearchIndex();
          return key;
        }
        page.linkChild(page.getSearchIndex(), child);
      }
      descent.page = child;
    }
    return null;
  }
}
