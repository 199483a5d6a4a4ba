package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.PostgresEngine;
import io.snaproll.sql.engine.ViewUsage;
import io.snaproll.sql.error.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.Map;

/**
 * Writes a view's rows for the engine in the text format of COPY, with NULL in the columns that the
 * statement does not read. One thread uses it.
 */
final class ViewFileWriter implements AutoCloseable {
  private static final int FLUSH_BYTES = 64 * 1024;
  private static final long MIN_FREE_DISK_BYTES = 256 << 20;
  private static final byte[] NULL_FIELD = {'\\', 'N'};

  private final PostgresEngine engine;
  private final View view;
  private final ViewUsage usage;
  private final Map<Integer, DimensionValue> substitutes;
  private final OutputStream output;
  private byte[] buffer = new byte[ValueText.MAX_LENGTH];
  private int length;

  ViewFileWriter(
      PostgresEngine engine, View view, ViewUsage usage, Map<Integer, DimensionValue> substitutes)
      throws IOException {
    this.engine = engine;
    this.view = view;
    this.usage = usage;
    this.substitutes = substitutes;
    output = engine.createViewFile(view);
  }

  static void checkText(Column dimension, DimensionValue value) {
    if (Bytes.contains(value.text(), (byte) 0)) {
      throw SqlState.CHARACTER_NOT_IN_REPERTOIRE.createError(
          "a value of %s contains U+0000, which only a tile can read".formatted(dimension.name()));
    }
  }

  void writeRows(ResultRows rows, WorkLimits limits) throws IOException {
    int dimensionCount = view.dimensions().size();
    int columnCount = dimensionCount + view.measures().size();
    for (int row = 0; row < rows.rowCount(); row++) {
      for (int column = 0; column < columnCount; column++) {
        if (!usage.readsColumn(column)) {
          appendBytes(NULL_FIELD);
        } else if (column < dimensionCount) {
          DimensionValue substitute = substitutes.get(column);
          appendDimension(
              view.dimensions().get(column),
              substitute != null ? substitute : rows.getDimension(row, column));
        } else {
          appendMeasure(rows, row, view.measures().get(column - dimensionCount));
        }
        reserveBytes(1);
        buffer[length++] = (byte) (column + 1 < columnCount ? '\t' : '\n');
      }
      if (length >= FLUSH_BYTES) {
        limits.checkActive();
        if (engine.getFreeDiskBytes() < MIN_FREE_DISK_BYTES) {
          throw SqlState.INSUFFICIENT_RESOURCES.createError(
              "the rows of view %s would fill the disk of java.io.tmpdir; filter its dimensions"
                  .formatted(view));
        }
        output.write(buffer, 0, length);
        length = 0;
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (output) {
      output.write(buffer, 0, length);
    }
  }

  private void appendMeasure(ResultRows rows, int row, Measure measure) {
    long unscaled = rows.getUnscaledValue(row, measure);
    if (unscaled != ResultRows.NO_LONG) {
      appendLong(measure.type(), unscaled);
    } else {
      BigDecimal value = rows.getDecimal(row, measure);
      appendBytes(value == null ? NULL_FIELD : value.toPlainString().getBytes(US_ASCII));
    }
  }

  private void appendDimension(Column dimension, DimensionValue value) {
    if (value.isNull()) {
      appendBytes(NULL_FIELD);
    } else if (!dimension.type().isVarchar()) {
      appendLong(dimension.type(), value.number());
    } else {
      checkText(dimension, value);
      reserveBytes(2 * value.text().length);
      for (byte unit : value.text()) {
        if (unit == '\\' || unit == '\t' || unit == '\n' || unit == '\r') {
          buffer[length++] = '\\';
        }
        buffer[length++] = unit == '\n' ? (byte) 'n' : unit == '\r' ? (byte) 'r' : unit;
      }
    }
  }

  private void appendLong(ColumnType type, long value) {
    reserveBytes(ValueText.MAX_LENGTH);
    int start = length;
    length = ValueText.format(type, value, buffer, start);
    // A local bucket can fall in the year +10000 or 0000, which PostgreSQL spells otherwise.
    if (type.isTemporal() && buffer[start] == '+') {
      buffer[start] = ' ';
    } else if (type.isTemporal()
        && buffer[start] == '0'
        && new String(buffer, start, 4, US_ASCII).equals("0000")) {
      buffer[start + 3] = '1';
      appendBytes(" BC".getBytes(US_ASCII));
    }
  }

  private void appendBytes(byte[] bytes) {
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
  }

  private void reserveBytes(int byteCount) {
    buffer = Bytes.ensureCapacity(buffer, length + byteCount, length);
  }
}
