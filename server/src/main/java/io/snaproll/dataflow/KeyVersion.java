package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import io.snaproll.common.ByteWriter;
import io.snaproll.dataflow.KeyChanges.Delta;
import io.snaproll.schema.Arrangement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The few rows that operators saw in one key of an arrangement at some time, as the value of a flat
 * {@link RowTree}'s root. Equal rows give equal bytes. Immutable.
 */
final class KeyVersion {
  private static final Comparator<EncodedRow> BY_VALUES = EncodedRow::compareValues;
  private static final Comparator<EncodedRow> BY_BYTES =
      BY_VALUES.thenComparing(KeyVersion::wrapRow);

  private final byte[] value;

  KeyVersion(byte[] value) {
    this.value = value;
  }

  /** Returns the rows that {@code tree} had before {@code deltas}. */
  static KeyVersion read(Arrangement arrangement, RowTree tree, List<Delta> deltas)
      throws IOException {
    boolean hasMeasures = !arrangement.measures().isEmpty();
    Map<EncodedRow, Long> weights = new TreeMap<>(hasMeasures ? BY_BYTES : BY_VALUES);
    TreeCursor cursor = new TreeCursor(tree);
    for (EncodedRow row; (row = cursor.readNextRow()) != null; ) {
      weights.put(row, RowDecoder.readWeight(arrangement, row));
    }
    deltas.forEach(delta -> weights.merge(delta.row(), -delta.weight(), Long::sum));
    List<EncodedRow> rows = new ArrayList<>();
    weights.forEach(
        (row, weight) -> {
          if (weight != 0) {
            rows.add(hasMeasures ? row : row.withWeight(weight));
          }
        });
    return ofRows(rows);
  }

  byte[] getValue() {
    return value;
  }

  boolean hasEqualRows(KeyVersion other) {
    return Arrays.equals(value, other.value);
  }

  int countRows() {
    return listRows().size();
  }

  /** Returns the rows that {@code other} lacks, or has with another weight. */
  KeyVersion removeCommonRows(KeyVersion other) {
    Set<ByteBuffer> otherRows = new HashSet<>();
    other.listRows().forEach(row -> otherRows.add(wrapRow(row)));
    return ofRows(listRows().stream().filter(row -> !otherRows.contains(wrapRow(row))).toList());
  }

  /** Returns a tree of these rows in place of {@code current}, for one {@link Pairing}. */
  RowTree openTree(RowTree current) {
    RowTree tree = new RowTree(current.layout, current.rootKey);
    tree.setStoredRoot(value);
    return tree;
  }

  private List<EncodedRow> listRows() {
    List<EncodedRow> rows = new ArrayList<>();
    for (int offset = Page.FIRST_ROW_OFFSET; offset < value.length; offset = rows.getLast().end) {
      rows.add(new EncodedRow(value, offset));
    }
    return rows;
  }

  private static KeyVersion ofRows(List<EncodedRow> rows) {
    if (rows.isEmpty()) {
      return new KeyVersion(Page.EMPTY_VALUE);
    }
    ByteWriter page = new ByteWriter();
    page.writeByte(0);
    rows.forEach(row -> page.writeRaw(row.array, row.offset, row.countBytes()));
    return new KeyVersion(page.toByteArray());
  }

  private static ByteBuffer wrapRow(EncodedRow row) {
    return ByteBuffer.wrap(row.array, row.offset, row.countBytes());
  }
}
