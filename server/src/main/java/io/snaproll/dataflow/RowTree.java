package io.snaproll.dataflow;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The weighted rows of one key of an arrangement, in the order of their bytes: a search tree whose
 * pages are entries of a {@link PageStore}. A key with few rows is one entry.
 *
 * <p>A row's hash gives its level. The page of a level and a <em>lower bound</em> has the rows of
 * that level between the bound, which is a row of a higher level or none, and the next such row. So
 * the stored bytes are a function of the rows alone, whatever the order and the batches in which
 * they came, and the files of any replica can continue those of another.
 *
 * <p>The root, which is the highest level's only page, has the key {@link #encodeRootKey}. Another
 * page's key continues that with its level, and with its bound's length and bytes if it has one. A
 * value is the page's level, and each row's length, bytes and weight. An empty page is not stored.
 * One thread uses an instance.
 */
final class RowTree {
  private static final int ROW_OVERHEAD_BYTES = 2;
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final Comparator<WeightedRow> ORDER =
      Comparator.comparing(WeightedRow::row, Arrays::compareUnsigned);
  private static final byte[] ABSENT = {};

  record WeightedRow(byte[] row, long weight) {}

  private static final class Page {
    final int level;
    final List<WeightedRow> rows;
    final byte[] storedValue;

    Page(int level, List<WeightedRow> rows, byte[] storedValue) {
      this.level = level;
      this.rows = rows;
      this.storedValue = storedValue;
    }
  }

  private final PageStore store;
  private final byte[] rootKey;
  private final SortedMap<byte[], Page> pagesByKey = new TreeMap<>(Arrays::compareUnsigned);
  private byte[] rootValue;
  private int height;

  /** {@code rootValue} is the stored value of {@code rootKey}. */
  RowTree(PageStore store, byte[] rootKey, byte[] rootValue) {
    this.store = store;
    this.rootKey = rootKey;
    this.rootValue = rootValue;
  }

  static byte[] encodeRootKey(int arrangementId, byte[] key) {
    ByteWriter writer = new ByteWriter(key.length + Long.BYTES);
    writer.writeUnsigned(arrangementId);
    writer.writeBytes(key);
    return writer.toByteArray();
  }

  /** Adds the weights of distinct rows, and stores the pages that change. */
  void addRows(List<WeightedRow> changes) throws IOException {
    height = getLevel(rootValue);
    pagesByKey.put(toPageKey(height, null), new Page(height, decodeRows(rootValue), ABSENT));
    for (WeightedRow change : changes) {
      addRow(change);
    }
    while (height > 0 && getPage(height, null).rows.isEmpty()) {
      height--;
    }
    Page root = getPage(height, null);
    rootValue = storeIfChanged(rootKey, encodePage(root), rootValue);
    root.rows.clear();
    pagesByKey.forEach((key, page) -> storeIfChanged(key, encodePage(page), page.storedValue));
    pagesByKey.clear();
  }

  /** The tree must not change while the cursor is in use. */
  Cursor openCursor() throws IOException {
    return new Cursor();
  }

  private void addRow(WeightedRow change) throws IOException {
    int rowLevel = computeLevel(change.row());
    height = Math.max(height, rowLevel);
    Page page = getPage(height, null);
    byte[] lowerBound = null;
    boolean isInserted = false;
    while (true) {
      int searchIndex = Collections.binarySearch(page.rows, change, ORDER);
      int index = searchIndex >= 0 ? searchIndex : -searchIndex - 1;
      if (page.level == rowLevel) {
        isInserted = searchIndex < 0;
        long weight = change.weight() + (isInserted ? 0 : page.rows.remove(index).weight());
        if (weight != 0) {
          page.rows.add(index, new WeightedRow(change.row(), weight));
          if (!isInserted) {
            return;
          }
        }
      } else if (page.level < rowLevel) {
        moveFollowingRows(page, index, change.row(), isInserted);
      }
      if (page.level == 0) {
        return;
      }
      lowerBound = index > 0 ? page.rows.get(index - 1).row() : lowerBound;
      page = getPage(page.level - 1, lowerBound);
    }
  }

  /**
   * Splits {@code page} at a row that was inserted at a higher level, or appends the page that a
   * removed row bounded. The rows before {@code index} precede that row.
   */
  private void moveFollowingRows(Page page, int index, byte[] row, boolean isInserted)
      throws IOException {
    List<WeightedRow> tail = page.rows.subList(index, page.rows.size());
    if (isInserted) {
      pagesByKey.put(
          toPageKey(page.level, row), new Page(page.level, new ArrayList<>(tail), ABSENT));
      tail.clear();
    } else {
      Page following = getPage(page.level, row);
      tail.addAll(following.rows);
      following.rows.clear();
    }
  }

  /** A long row is more likely to bound a page, so that pages have similar sizes. */
  private int computeLevel(byte[] row) {
    long hash = HASHER.hashStream().putBytes(rootKey).putBytes(row).getAsLong() >>> 1;
    int fanOut = Math.max(2, store.pageBytes() / (row.length + ROW_OVERHEAD_BYTES));
    int level = 0;
    for (long bound = Long.MAX_VALUE / fanOut; hash < bound; bound /= fanOut) {
      level++;
    }
    return level;
  }

  private Page getPage(int level, byte @Nullable [] lowerBound) throws IOException {
    byte[] key = toPageKey(level, lowerBound);
    Page page = pagesByKey.get(key);
    if (page == null) {
      byte[] value = rootValue.length > 0 && level < getLevel(rootValue) ? readValue(key) : ABSENT;
      page = new Page(level, decodeRows(value), value);
      pagesByKey.put(key, page);
    }
    return page;
  }

  private byte[] readValue(byte[] key) throws IOException {
    return store.getAll(List.of(key)).getFirst();
  }

  private byte[] storeIfChanged(byte[] key, byte[] value, byte[] storedValue) {
    if (!Arrays.equals(value, storedValue)) {
      store.put(key, value);
    }
    return value;
  }

  private byte[] toPageKey(int level, byte @Nullable [] lowerBound) {
    ByteWriter writer = new ByteWriter(rootKey.length + 1);
    writer.writeRaw(rootKey, 0, rootKey.length);
    writer.writeByte(level);
    if (lowerBound != null) {
      writer.writeBytes(lowerBound);
    }
    return writer.toByteArray();
  }

  private static int getLevel(byte[] value) {
    return value.length == 0 ? 0 : value[0];
  }

  private static byte[] encodePage(Page page) {
    if (page.rows.isEmpty()) {
      return ABSENT;
    }
    ByteWriter writer = new ByteWriter();
    writer.writeByte(page.level);
    for (WeightedRow row : page.rows) {
      writer.writeBytes(row.row());
      writer.writeSigned(row.weight());
    }
    return writer.toByteArray();
  }

  private static List<WeightedRow> decodeRows(byte[] value) {
    List<WeightedRow> rows = new ArrayList<>();
    ByteReader reader = new ByteReader(value);
    for (reader.skip(Math.min(1, value.length)); reader.hasRemaining(); ) {
      rows.add(new WeightedRow(reader.readBytes(), reader.readSigned()));
    }
    return rows;
  }

  /** Visits the rows in order, with one page of each level in memory. */
  final class Cursor {
    /** The stored pages on the path to the next row, lowest first, each behind its visited rows. */
    private final Deque<ByteReader> path = new ArrayDeque<>();

    private Cursor() throws IOException {
      pushPage(rootValue);
      descendFrom(getLevel(rootValue), null);
    }

    /** Returns null after the last row. */
    @Nullable WeightedRow readNextRow() throws IOException {
      while (!path.isEmpty() && !path.getFirst().hasRemaining()) {
        path.removeFirst();
      }
      if (path.isEmpty()) {
        return null;
      }
      ByteReader page = path.getFirst();
      WeightedRow row = new WeightedRow(page.readBytes(), page.readSigned());
      descendFrom(getLevel(page.array()), row.row());
      return row;
    }

    private void descendFrom(int parentLevel, byte @Nullable [] lowerBound) throws IOException {
      for (int level = parentLevel - 1; level >= 0; level--) {
        pushPage(readValue(toPageKey(level, lowerBound)));
      }
    }

    private void pushPage(byte[] value) {
      if (value.length > 0) {
        path.addFirst(new ByteReader(value));
        path.getFirst().skip(1);
      }
    }
  }
}
