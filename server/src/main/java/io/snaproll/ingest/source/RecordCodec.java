package io.snaproll.ingest.source;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.ingest.source.KeyedRecord.Kind;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Converts between rows and {@link KeyedRecord}s. A key is the table's id and the key columns, and
 * the values are the other columns but the version and the dropped ones. Each column is a tag and
 * its value, if it has one. The encoding never leaves the process. One thread owns a codec.
 */
final class RecordCodec {
  private static final int NULL_TAG = 0;
  private static final int VALUE_TAG = 1;
  private static final int OMITTED_TAG = 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record Layout(
      TableMapping mapping, int[] keyIndexes, int[] valueIndexes, boolean[] varchars) {}

  private final Map<Integer, Layout> layoutsByTableId = new HashMap<>();
  private final ByteWriter writer = new ByteWriter();

  RecordCodec(List<TableMapping> mappings) {
    for (TableMapping mapping : mappings) {
      Table table = mapping.table();
      boolean[] varchars = new boolean[table.columns().size()];
      for (int i = 0; i < varchars.length; i++) {
        varchars[i] = table.columns().get(i).type().isVarchar();
      }
      layoutsByTableId.put(
          table.id(),
          new Layout(
              mapping,
              table.keyColumnIndexes().stream().mapToInt(Integer::intValue).toArray(),
              IntStream.range(0, varchars.length)
                  .filter(i -> i != table.versionColumnIndex() && !table.isColumnDropped(i))
                  .filter(i -> !table.keyColumnIndexes().contains(i))
                  .toArray(),
              varchars));
    }
  }

  /** Returns a {@link Kind#ROW}, or a {@link Kind#PARTIAL_ROW} if a value is omitted. */
  KeyedRecord encodeRow(SourceRow row) {
    Layout layout = getLayout(row.getMapping().table().id());
    for (int columnIndex : layout.keyIndexes) {
      if (row.getValues().isNull(columnIndex, 0)) {
        throw new SourceStoppedException(
            "the log of %s has a row without a value of the key column %s"
                .formatted(layout.mapping, getColumnName(layout, columnIndex)));
      }
    }
    boolean isPartial = false;
    for (int columnIndex : layout.valueIndexes) {
      isPartial |= row.isOmitted(columnIndex);
    }
    return new KeyedRecord(
        isPartial ? Kind.PARTIAL_ROW : Kind.ROW,
        encodeKey(layout, row.getValues(), 0),
        encodeValues(layout, row.getValues(), 0, row::isOmitted),
        0);
  }

  KeyedRecord encodeEvent(RowBatch rows, int rowIndex) {
    Layout layout = getLayout(rows.table().id());
    boolean isDeleted = rows.isDeleted(rowIndex);
    return new KeyedRecord(
        isDeleted ? Kind.LAKE_TOMBSTONE : Kind.LAKE_ROW,
        encodeKey(layout, rows, rowIndex),
        isDeleted ? KeyedRecord.NO_VALUES : encodeValues(layout, rows, rowIndex, _ -> false),
        rows.getLong(rows.table().versionColumnIndex(), rowIndex));
  }

  static int decodeTableId(KeyedRecord record) {
    return new ByteReader(record.key()).readUnsignedInt();
  }

  TableMapping getMapping(KeyedRecord record) {
    return getLayout(decodeTableId(record)).mapping;
  }

  /** Appends the key and any values, without a version, and returns the row's index. */
  int appendRow(KeyedRecord record, RowBatch rows) {
    int rowIndex = rows.addRow();
    ByteReader key = new ByteReader(record.key());
    Layout layout = getLayout(key.readUnsignedInt());
    decodeColumns(layout, layout.keyIndexes, key, rows, rowIndex);
    if (record.values().length > 0) {
      decodeColumns(layout, layout.valueIndexes, new ByteReader(record.values()), rows, rowIndex);
    }
    return rowIndex;
  }

  RowBatch decodeRow(KeyedRecord record) {
    RowBatch rows = new RowBatch(getMapping(record).table(), 1);
    appendRow(record, rows);
    return rows;
  }

  /** Returns {@code record} with each omitted value replaced by that of {@code previous}. */
  KeyedRecord fillOmitted(KeyedRecord record, KeyedRecord previous) {
    Layout layout = getLayout(decodeTableId(record));
    ByteReader own = new ByteReader(record.values());
    ByteReader other = new ByteReader(previous.values());
    boolean isPartial = false;
    writer.clear();
    for (int columnIndex : layout.valueIndexes) {
      boolean isOmitted = own.array()[own.position()] == OMITTED_TAG;
      ByteReader selected = isOmitted ? other : own;
      int start = selected.position();
      isPartial |= selected.array()[start] == OMITTED_TAG;
      skipColumn(layout, columnIndex, own);
      skipColumn(layout, columnIndex, other);
      writer.writeRaw(selected.array(), start, selected.position() - start);
    }
    return record.replaceRow(isPartial ? Kind.PARTIAL_ROW : Kind.ROW, writer.toByteArray());
  }

  /** Returns text such as {@code public.orders (order_id='17')}. */
  String describeKey(KeyedRecord record) {
    Layout layout = getLayout(decodeTableId(record));
    RowBatch rows = decodeRow(record);
    return IntStream.of(layout.keyIndexes)
        .mapToObj(
            index ->
                getColumnName(layout, index)
                    + "="
                    + ValueText.quote(String.valueOf(RowText.formatValue(rows, index, 0))))
        .collect(Collectors.joining(", ", layout.mapping + " (", ")"));
  }

  List<String> listDifferingColumns(KeyedRecord left, KeyedRecord right) {
    Layout layout = getLayout(decodeTableId(left));
    RowBatch rows = decodeRow(left);
    appendRow(right, rows);
    List<String> names = new ArrayList<>();
    for (int index : layout.valueIndexes) {
      if (!Objects.equals(
          RowText.formatValue(rows, index, 0), RowText.formatValue(rows, index, 1))) {
        names.add(getColumnName(layout, index));
      }
    }
    return names;
  }

  private byte[] encodeKey(Layout layout, RowBatch rows, int rowIndex) {
    writer.clear();
    writer.writeUnsigned(layout.mapping.table().id());
    for (int columnIndex : layout.keyIndexes) {
      writeColumn(layout, columnIndex, rows, rowIndex);
    }
    return writer.toByteArray();
  }

  private byte[] encodeValues(Layout layout, RowBatch rows, int rowIndex, IntPredicate isOmitted) {
    writer.clear();
    for (int columnIndex : layout.valueIndexes) {
      if (isOmitted.test(columnIndex)) {
        writer.writeByte(OMITTED_TAG);
      } else {
        writeColumn(layout, columnIndex, rows, rowIndex);
      }
    }
    return writer.toByteArray();
  }

  private void writeColumn(Layout layout, int columnIndex, RowBatch rows, int rowIndex) {
    if (rows.isNull(columnIndex, rowIndex)) {
      writer.writeByte(NULL_TAG);
    } else if (layout.varchars[columnIndex]) {
      writer.writeByte(VALUE_TAG);
      writer.writeBytes(rows.getBytes(columnIndex, rowIndex));
    } else {
      writer.writeByte(VALUE_TAG);
      writer.writeSigned(rows.getLong(columnIndex, rowIndex));
    }
  }

  private static void decodeColumns(
      Layout layout, int[] columnIndexes, ByteReader reader, RowBatch rows, int rowIndex) {
    for (int columnIndex : columnIndexes) {
      if (reader.readByte() == VALUE_TAG) {
        if (layout.varchars[columnIndex]) {
          rows.setBytes(columnIndex, rowIndex, reader.readBytes());
        } else {
          rows.setLong(columnIndex, rowIndex, reader.readSigned());
        }
      }
    }
  }

  private static void skipColumn(Layout layout, int columnIndex, ByteReader reader) {
    if (reader.readByte() == VALUE_TAG) {
      long lengthOrValue = reader.readUnsigned();
      reader.skip(layout.varchars[columnIndex] ? (int) lengthOrValue : 0);
    }
  }

  private static String getColumnName(Layout layout, int columnIndex) {
    return layout.mapping.table().columns().get(columnIndex).name();
  }

  private Layout getLayout(int tableId) {
    return Objects.requireNonNull(layoutsByTableId.get(tableId));
  }
}
