package io.snaproll.lake.datafile;

import io.snaproll.change.DimensionValue;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** Builds a Parquet file of a table's current rows in memory. One thread uses it. */
public final class RowFileWriter {
  private static final long MAX_ROW_GROUP_BYTES = 8 << 20;
  private static final int CELL_BYTES = 16;
  private static final int COLUMN_BYTES = 1 << 10;
  private static final int INITIAL_FILE_BYTES = 4 << 10;
  private static final byte[] NO_TEXT = {};

  /** A dimension of the view as a column of the file. */
  public record Field(int id, Column column, boolean isRequired, boolean isKey) {}

  /** The values of the open row group; only the array of the column's kind is used. */
  private static final class OpenColumn {
    final boolean isText;
    boolean[] nulls = {};
    long[] numbers = {};
    byte[][] texts = {};

    OpenColumn(boolean isText) {
      this.isText = isText;
    }

    void setValue(int row, DimensionValue value) {
      if (row == nulls.length) {
        nulls = Arrays.copyOf(nulls, 2 * row + 1);
        numbers = isText ? numbers : Arrays.copyOf(numbers, nulls.length);
        texts = isText ? Arrays.copyOf(texts, nulls.length) : texts;
      }
      nulls[row] = value.isNull();
      if (isText) {
        texts[row] = value.isNull() ? NO_TEXT : value.text();
      } else {
        numbers[row] = value.number();
      }
    }
  }

  private final ParquetOutput file;
  private final List<OpenColumn> openColumns = new ArrayList<>();
  private int openRowCount;
  private long openBytes;

  public RowFileWriter(View rows) {
    ParquetColumns columns = new ParquetColumns(rows.name());
    for (Field field : listFields(rows)) {
      columns.addColumn(field.column.name(), field.column.type(), field.isRequired, field.id);
      openColumns.add(new OpenColumn(field.column.type().isVarchar()));
    }
    file = new ParquetOutput(columns, INITIAL_FILE_BYTES);
  }

  /** Returns the heap of a writer of {@code rows} beyond {@link #estimateHeapBytes}. */
  public static long estimateFixedBytes(View rows) {
    return 2L * INITIAL_FILE_BYTES + (long) COLUMN_BYTES * rows.dimensions().size();
  }

  /** Returns one field for each dimension of a view of current rows. */
  public static List<Field> listFields(View rows) {
    Table table = rows.tables().getFirst();
    return rows.dimensions().stream()
        .map(
            column -> {
              int index = table.findColumnIndex(column.name());
              return new Field(
                  FieldIds.ofColumn(index),
                  column,
                  FileLayout.isRequired(table, index),
                  table.keyColumnIndexes().contains(index));
            })
        .toList();
  }

  /** {@code values} returns the row's value by dimension index. */
  public void appendRow(IntFunction<DimensionValue> values) {
    for (int i = 0; i < openColumns.size(); i++) {
      DimensionValue value = values.apply(i);
      openColumns.get(i).setValue(openRowCount, value);
      openBytes += CELL_BYTES + value.countTextBytes();
    }
    openRowCount++;
    if (openBytes >= MAX_ROW_GROUP_BYTES) {
      writeRowGroup();
    }
  }

  public long countRows() {
    return file.getRowCount() + openRowCount;
  }

  public long estimateHeapBytes() {
    return file.getBufferedBytes() + openBytes;
  }

  public byte[] finishFile() {
    if (openRowCount > 0) {
      writeRowGroup();
    }
    file.writeFooter(Map.of());
    return file.takeBytes();
  }

  private void writeRowGroup() {
    for (OpenColumn column : openColumns) {
      if (column.isText) {
        file.writeStrings(column.texts, column.nulls, openRowCount);
      } else {
        file.writeNumbers(column.numbers, column.nulls, openRowCount);
      }
    }
    file.finishRowGroup(openRowCount);
    openRowCount = 0;
    openBytes = 0;
  }
}
