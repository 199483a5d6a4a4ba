package io.snaproll.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.change.EncodedRow;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one key of an arrangement, in the order of their values' bytes: a search tree whose
 * pages are entries of a {@link PageStore}. {@link TreeEditor} changes it, and {@link TreeCursor}
 * reads it.
 *
 * <p>A row's hash gives its level. While at most {@link #MAX_FLAT_BOUND_COUNT} rows have one above
 * 0, the tree is <em>flat</em>: one page of level 0. Otherwise the page of a level and a <em>lower
 * bound</em> has the rows of that level between the bound, which is a row of a higher level or
 * none, and the next such row. So the stored bytes are a function of the rows alone, whatever the
 * order and the batches in which they came, and the files of any replica can continue those of
 * another.
 *
 * <p>The root is the highest level's only page. Its key is the arrangement's id and the encoded
 * key. Another page's key continues that with twice its level, plus 1 if the values of its bound
 * follow. One thread uses an instance, and no other instance of the tree meanwhile.
 */
final class RowTree {
  static final int MAX_FLAT_BOUND_COUNT = 2;

  /** Pages above the leaves seldom change, so they are larger. */
  private static final int UPPER_PAGE_FACTOR = 4;

  private static final int MAX_RETAINED_ROOT_BYTES = 4096;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /**
   * What all trees of an arrangement have in common.
   *
   * @param pageBytes the mean size of a leaf; part of the lake format
   * @param rowOverheadBytes stands for all of a row but its values
   */
  record Layout(PageCache pages, int pageBytes, int rowOverheadBytes) {}

  final Layout layout;
  final byte[] rootKey;
  private @Nullable Page root;

  RowTree(Layout layout, byte[] rootKey) {
    this.layout = layout;
    this.rootKey = rootKey;
  }

  /** Saves {@link #getRoot} a read. */
  void setStoredRoot(byte[] value) {
    root = Page.ofRoot(rootKey, value);
  }

  @Nullable Page findLoadedRoot() {
    return root;
  }

  Page getRoot() throws IOException {
    if (root == null) {
      root = Page.ofRoot(rootKey, layout.pages().store.getValue(rootKey));
    }
    return root;
  }

  /** Returns whether the tree is not flat, which typically takes three leaves' worth of rows. */
  boolean isLarge() throws IOException {
    return getRoot().getLevel() > 0;
  }

  /** Frees a root of long rows, so that many trees can be open. */
  void releaseLargeRoot() {
    if (root != null && root.getValue().length > MAX_RETAINED_ROOT_BYTES) {
      layout.pages().flush();
      root = null;
    }
  }

  byte[] createPageKey(int level, @Nullable EncodedRow lowerBound) {
    int boundBytes = lowerBound == null ? 0 : lowerBound.countValueBytes();
    byte[] key = Arrays.copyOf(rootKey, rootKey.length + 1 + boundBytes);
    key[rootKey.length] = (byte) (2 * level + (lowerBound == null ? 0 : 1));
    if (lowerBound != null) {
      System.arraycopy(
          lowerBound.array, lowerBound.valuesOffset, key, rootKey.length + 1, boundBytes);
    }
    return key;
  }

  /** A long row is more likely to bound a page, so that pages have similar sizes. */
  int computeLevel(EncodedRow row) {
    long valuesHash = HASHER.hashBytesToLong(row.array, row.valuesOffset, row.countValueBytes());
    long hash = HASHER.hashLongLongToLong(HASHER.hashBytesToLong(rootKey), valuesHash) >>> 1;
    int rowBytes = row.countValueBytes() + layout.rowOverheadBytes();
    int upperFanOut = Math.max(2, UPPER_PAGE_FACTOR * layout.pageBytes() / rowBytes);
    long bound = Long.MAX_VALUE / Math.max(2, layout.pageBytes() / rowBytes);
    int level = 0;
    for (; hash < bound; bound /= upperFanOut) {
      level++;
    }
    return level;
  }
}
